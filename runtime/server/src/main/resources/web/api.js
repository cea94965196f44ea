import { byId } from "./dom.js";

const TIMEOUT_MS = 10_000;
/** One slow answer must not leave its figures standing for minutes. */
const LONGEST_BACK_OFF_MS = 6000;
const SUBJECTS = { id: "That ID", Authorization: "This token" };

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

/** The API speaks to programs: it names a field, and says how to retry or submit. The page does neither. */
function inPlainWords(status, { detail, title, field }) {
  if (!detail) return title;
  if (field) return detail.replace(`${field}:`, SUBJECTS[field] ?? `That ${field}`);
  if (status === 429) return "The cluster is too busy to answer. The page keeps asking.";
  const cause = detail.split(/(?<=\.) /)[0];
  return status === 503 ? `${cause} The page keeps asking.` : cause;
}

export const hasToken = () => token !== "";

/** Resolves to the body, or fails. The token lives only as long as the page. */
export const get = (path) => ask(path, {});

/** Resolves to the records of those IDs, with null for each that could not be read. */
export async function getRecords(ids, timeoutS) {
  const body = JSON.stringify({ ops: ids.map((id) => ({ op: "get", id })) });
  const batch = await ask(`v1/batch?timeout_s=${timeoutS}`, { method: "POST", body }).catch(() => null);
  return ids.map((_, index) => (batch?.results[index].status === 200 ? batch.results[index].body : null));
}

async function ask(path, request) {
  const sent = token;
  const headers = sent ? { Authorization: `Bearer ${sent}` } : {};
  const response = await fetch(path, { ...request, headers, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(
    () => null,
  );
  const body = await response?.json().catch(() => null);
  if (!body) throw new Failure(0, "This page's node does not answer.");
  if (response.status === 401) {
    if (sent === token) byId("sign-in").hidden = false;
    throw new Failure(401, sent ? "That token is not accepted. Enter another." : "Enter a token to see the cluster.");
  }
  if (!response.ok) throw new Failure(response.status, inPlainWords(response.status, body));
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
    setTimeout(run, Math.max(pauseMs, Math.min(LONGEST_BACK_OFF_MS, backOff * (performance.now() - startMs))), own);
  }
  const restart = () => run(++round);
  document.addEventListener("signin", restart);
  document.addEventListener("visibilitychange", restart);
  restart();
  return restart;
}
