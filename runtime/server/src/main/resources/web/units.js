const THREE_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export const number = (value) => THREE_DIGITS.format(value);

export const percent = (share) => `${Math.round(100 * share)}%`;

export const isLink = (name) => name.includes(">") && !isQuota(name);

export const isQuota = (name) => name.includes(":");

/** Turns millicores or kbit/s into cores or Gbit/s. */
export const amount = (name, value) =>
  isLink(name) || name.startsWith("bandwidth:") ? `${number(value / 1e6)} Gbit/s` : `${number(value / 1e3)} cores`;

/** What still drains to a capacity of nothing counts as full. */
export const fillOf = ({ reserved, capacity }) => (capacity > 0 ? reserved / capacity : Math.sign(reserved));
