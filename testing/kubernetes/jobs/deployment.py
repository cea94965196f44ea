"""Does for the controller's Deployment what a kubelet would, with a folder in place of the container's files."""

import base64
from pathlib import Path

from control_plane import ControlPlane
from rig.api import Json

ACCOUNT = "/var/run/secrets/kubernetes.io/serviceaccount"


class Deployment:
    def __init__(self, plane: ControlPlane, root: Path) -> None:
        self.plane, self.root = plane, root
        deployment = plane.sure("GET", "/apis/apps/v1/namespaces/tollgate/deployments/tollgate-controller")
        pod = deployment["spec"]["template"]["spec"]
        (self.container,) = pod["containers"]
        own = "/api/v1/namespaces/tollgate"
        request = {"spec": {"expirationSeconds": 86400}}
        account = plane.sure("POST", f"{own}/serviceaccounts/{pod['serviceAccountName']}/token", request)
        self.token = account["status"]["token"]
        self.mount(ACCOUNT, {"token": self.token, "ca.crt": plane.authority.read_text()})
        self.volumes = pod["volumes"]
        self.refresh()

    def refresh(self) -> None:
        paths = {mount["name"]: mount["mountPath"] for mount in self.container["volumeMounts"]}
        for volume in self.volumes:
            for source in volume["projected"]["sources"] if "projected" in volume else [volume]:
                self.mount(paths[volume["name"]], self.files_of(source))

    def files_of(self, source: Json) -> dict[str, str]:
        own = "/api/v1/namespaces/tollgate"
        if named := source.get("configMap"):
            data = self.plane.sure("GET", f"{own}/configmaps/{named['name']}")["data"]
            files = {name: self.localized(text) for name, text in data.items()}
        elif named := source.get("secret"):
            data = self.plane.sure("GET", f"{own}/secrets/{named['name']}")["data"]
            files = {name: base64.b64decode(text).decode() for name, text in data.items()}
        else:
            return {}
        return {item["path"]: files[item["key"]] for item in named["items"]} if "items" in named else files

    def mount(self, path: str, files: dict[str, str]) -> None:
        folder = Path(f"{self.root}{path}")
        folder.mkdir(parents=True, exist_ok=True)
        for name, text in files.items():
            (folder / "draft").write_text(text)
            (folder / "draft").rename(folder / name)

    def localized(self, text: str) -> str:
        text = text.replace("https://kubernetes.default.svc", f"https://127.0.0.1:{self.plane.port}")
        return text.replace(ACCOUNT, f"{self.root}{ACCOUNT}")

    def arguments(self, **values: str) -> list[str]:
        """The manifest's, with other values for the named options."""
        command, *options = self.container["args"]
        given = dict(option.replace("=/", f"={self.root}/").split("=", 1) for option in options)
        given |= {f"--{name}": value for name, value in values.items()}
        return [command, *(f"{name}={value}" for name, value in given.items())]
