// Elements are only ever built here, from text nodes, so users' text stays text.

const SVG = "http://www.w3.org/2000/svg";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity));
  return element;
}

export const byId = (id) => document.getElementById(id);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) => fill(document.createElementNS(SVG, tag), attributes, children);

export const hint = (...text) => html("span", { class: "hint" }, text);

/** Gives an element these children by changing those that it has, so that the focus and a selection survive. */
export function render(parent, ...children) {
  const wanted = [...fill(document.createDocumentFragment(), {}, children).childNodes];
  for (const [index, next] of wanted.entries()) {
    const present = parent.childNodes[index];
    if (!present) parent.append(next);
    else if (present.nodeName !== next.nodeName) present.replaceWith(next);
    else if (!present.isEqualNode(next)) update(present, next);
  }
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function update(present, next) {
  if (present.nodeType === Node.TEXT_NODE) {
    present.data = next.data;
    return;
  }
  for (const name of present.getAttributeNames()) if (!next.hasAttribute(name)) present.removeAttribute(name);
  for (const { name, value } of next.attributes)
    if (present.getAttribute(name) !== value) present.setAttribute(name, value);
  render(present, [...next.childNodes]);
}

/** A heading that ends in `>` aligns its column to the right. In a narrow window, the rows of a `wide` table become cards. */
export function table(headings, rows, { empty = "None.", wide = false } = {}) {
  if (rows.length === 0) return html("p", { class: "hint" }, empty);
  const label = (column) => headings[column].replace(/>$/, "");
  const side = (column) => (headings[column].endsWith(">") ? { class: "figure" } : {});
  const head = headings.map((_, column) => html("th", { scope: "col", ...side(column) }, label(column)));
  const cell = (content, column) =>
    html("td", { "data-label": label(column), ...side(column) }, html("div", {}, content));
  return html(
    "table",
    wide ? { class: "wide" } : {},
    html("thead", {}, html("tr", {}, head)),
    html(
      "tbody",
      {},
      rows.map((cells) => html("tr", {}, cells.map(cell))),
    ),
  );
}

/** A button that looks like a link. A click on it is found by its `data-` attributes. */
export const action = (data, text) =>
  html(
    "button",
    { type: "button", class: "plain", ...Object.fromEntries(Object.entries(data).map(([k, v]) => [`data-${k}`, v])) },
    text,
  );
