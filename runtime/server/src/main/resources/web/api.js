import { byId } from "./dom.js";

const TIMEOUT_MS = 10_000;

let token = "";

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token = byId("token").value.trim();
  byId("token").value = "";
  byId("sign-in").hidden = true;
});

/** Resolves to the body, or fails with the server's own words. The token lives only as long as the page. */
export async function get(path) {
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const body = await response.json();
  if (response.status === 401) byId("sign-in").hidden = false;
  if (!response.ok) throw new Error(body.detail ?? body.title);
  return body;
}
