"""Does for the controller's Deployment what a kubelet would, with a folder in place of the container's files."""

import base64
from pathlib import Path

from control_plane import ControlPlane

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
        paths = {mount["name"]: mount["mountPath"] for mount in self.container["volumeMounts"]}
        for volume in pod["volumes"]:
            if "configMap" in volume:
                data = plane.sure("GET", f"{own}/configmaps/{volume['configMap']['name']}")["data"]
                self.mount(paths[volume["name"]], {name: self.localized(text) for name, text in data.items()})
            elif "secret" in volume:
                data = plane.sure("GET", f"{own}/secrets/{volume['secret']['secretName']}")["data"]
                self.mount(paths[volume["name"]], {name: base64.b64decode(t).decode() for name, t in data.items()})

    def mount(self, path: str, files: dict[str, str]) -> None:
        folder = Path(f"{self.root}{path}")
        folder.mkdir(parents=True)
        for name, text in files.items():
            (folder / name).write_text(text)

    def localized(self, text: str) -> str:
        text = text.replace("https://kubernetes.default.svc", f"https://127.0.0.1:{self.plane.port}")
        return text.replace(ACCOUNT, f"{self.root}{ACCOUNT}")

    def arguments(self, **values: str) -> list[str]:
        """The manifest's, with other values for the named options."""
        command, *options = self.container["args"]
        given = dict(option.replace("=/", f"={self.root}/").split("=", 1) for option in options)
        given |= {f"--{name}": value for name, value in values.items()}
        return [command, *(f"{name}={value}" for name, value in given.items())]
