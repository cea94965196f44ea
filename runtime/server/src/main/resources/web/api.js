import { byId } from "./dom.js";

const TIMEOUT_MS = 10_000;

let token = "";

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // A pasted token brings along quotes, a scheme, or invisible characters. No token holds any of those.
  token = byId("token")
    .value.replace(/[^!-~]|["'`]/g, "")
    .replace(/^(Authorization:)?Bearer/i, "");
  byId("token").value = "";
  document.dispatchEvent(new Event("signin"));
});

/** A request that failed. Its message is for people, and its status is 0 if the node did not answer. */
export class Failure extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Resolves to the body, or fails with the server's own words. The token lives only as long as the page. */
export async function get(path) {
  const sent = token;
  const headers = sent ? { Authorization: `Bearer ${sent}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => null);
  const body = await response?.json().catch(() => null);
  if (!body) throw new Failure(0, "This page's node does not answer.");
  if (response.status === 401) {
    if (sent === token) byId("sign-in").hidden = false;
    throw new Failure(401, sent ? "That token is not accepted. Enter another." : "Enter a token to see the cluster.");
  }
  if (!response.ok) throw new Failure(response.status, body.detail ?? body.title);
  if (path.startsWith("v1/")) byId("sign-in").hidden = true;
  return body;
}

/**
 * Runs `step` again and again, with a pause that grows with the time that it takes, and not while the page is hidden.
 * Signing in runs it at once.
 */
export function poll(step, pauseMs, { backOff = 0 } = {}) {
  let round = 0;
  async function run(own) {
    if (own !== round) return;
    const startMs = performance.now();
    if (!document.hidden) await step();
    setTimeout(run, Math.max(pauseMs, backOff * (performance.now() - startMs)), own);
  }
  const restart = () => run(++round);
  document.addEventListener("signin", restart);
  document.addEventListener("visibilitychange", restart);
  restart();
  return restart;
}
