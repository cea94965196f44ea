const THREE_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const COMPACT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });
const CLOCK = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const WEEKDAY = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric" });

export const count = (value) => Math.round(value).toLocaleString("en");

export function number(value) {
  if (value > 0 && value < 0.001) return "< 0.001";
  return value >= 1e7 ? COMPACT.format(value) : value >= 1000 ? count(value) : THREE_DIGITS.format(value);
}

const CENTS = new Intl.NumberFormat("en", { style: "currency", currency: "USD" });

export const dollars = (usd) => (usd > 0 && usd < 0.01 ? "< $0.01" : CENTS.format(usd));

export const percent = (share) => `${Math.round(100 * share)}%`;

/** For shares that are mostly small, and must not round to nothing. */
export const finePercent = (share) =>
  share > 0 && share < 0.001 ? "< 0.1%" : share > 0 && share < 0.1 ? `${(100 * share).toFixed(1)}%` : percent(share);

export function duration(seconds) {
  if (seconds < 120) return `${Math.max(0, Math.round(seconds))} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${number(Math.round(seconds / 360) / 10)} h`;
}

/** In the reader's own time zone. */
export function clock(time) {
  const date = new Date(time);
  const today = date.toDateString() === new Date().toDateString();
  return today ? CLOCK.format(date) : `${WEEKDAY.format(date)}, ${CLOCK.format(date)}`;
}

/** Says which cells a figure leaves out. */
export const without = (cells) => (cells.length > 0 ? `, without ${cells.join(", ")}` : "");

export const sum = (values) => values.reduce((total, value) => total + value, 0);

export const isLink = (name) => name.includes(">") && !isQuota(name);

export const isQuota = (name) => name.includes(":");

/** The name of the memory, GPUs or the like that a site's stock or a tenant's quota is of, if it is one. */
export const namedIn = (name) => name.match(isQuota(name) ? /^resources\.([^:]+):/ : /\/(.+)/)?.[1];

/** Turns millicores, kbit/s or millionths of a dollar into cores, Gbit/s or dollars. */
export const amount = (name, value) => {
  if (/^usd-(day|month):/.test(name)) return dollars(value / 1e6);
  if (namedIn(name)) return `${number(value / 1e3)} ${namedIn(name)}`;
  if (name.startsWith("core-hours-day:")) return `${number(value / 3.6e6)} core-hours`;
  if (name.startsWith("running:")) return `${count(value)} ${value === 1 ? "query" : "queries"}`;
  return isLink(name) || name.startsWith("bandwidth:")
    ? `${number(value / 1e6)} Gbit/s`
    : `${number(value / 1e3)} cores`;
};

/** Of what is healthy. What still drains to a capacity of nothing counts as full. */
export const fillOf = ({ reserved, healthy }) => (healthy > 0 ? reserved / healthy : Math.sign(reserved));

export const fillText = (resource) => (resource.figures === "unknown" ? "?" : percent(fillOf(resource)));

/** What must be said beside a resource's figures, in a word or two. It is empty if they are fresh, and all is well. */
export function caveat({ figures, age_s: age, reachable, healthy, capacity, name, stranded }) {
  if (figures === "unknown") return "unknown";
  if (figures === "old") return `partly as of ${duration(age)} ago`;
  if (capacity === 0) return "closed";
  if (!reachable) return "unreachable";
  if (healthy < capacity) return `${percent(healthy / capacity)} healthy`;
  return stranded > 0 ? `${amount(name, stranded)} of it stranded` : "";
}
