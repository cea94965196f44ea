/**
 * Runs in the page. Lists the visible texts whose contrast with their background is under the 4.5 of WCAG.
 *
 * @returns {string[]}
 */
export function faintTexts() {
  const luminance = (colour) => {
    const [red, green, blue] = colour
      .match(/[\d.]+/g)
      .map((part) => part / 255)
      .map((part) => (part <= 0.04045 ? part / 12.92 : ((part + 0.055) / 1.055) ** 2.4));
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
  };
  const backgroundOf = (element) => {
    if (element.matches(".site")) return getComputedStyle(element.firstChild).fill;
    const own = getComputedStyle(element).backgroundColor;
    return own === "rgba(0, 0, 0, 0)" ? backgroundOf(element.parentElement) : own;
  };
  const hasText = (element) => [...element.childNodes].some((node) => node.nodeType === 3 && node.data.trim());
  return [...document.querySelectorAll("body *")]
    .filter((element) => hasText(element) && element.checkVisibility())
    .filter((element) => {
      const ink = getComputedStyle(element)[element instanceof SVGElement ? "fill" : "color"];
      const [darker, lighter] = [ink, backgroundOf(element)].map(luminance).sort((a, b) => a - b);
      return (lighter + 0.05) / (darker + 0.05) < 4.5;
    })
    .map((element) => element.textContent);
}
