/**
 * Runs in the page. Scrolls through it, and names the sections that have something else on top of them anywhere.
 *
 * @returns {string[]}
 */
export function coveredSections() {
  const STEP = 40;
  const covered = new Set();
  const sections = [...document.querySelectorAll("section:not([hidden])")];
  for (let scrolled = 0; scrolled < document.documentElement.scrollHeight; scrolled += window.innerHeight / 2) {
    window.scrollTo(0, scrolled);
    for (const section of sections) {
      const { left, right, top, bottom } = section.getBoundingClientRect();
      for (let x = left + 10; x < Math.min(right, window.innerWidth) - 10; x += STEP)
        for (let y = Math.max(top, 0) + 10; y < Math.min(bottom, window.innerHeight) - 10; y += STEP)
          if (!section.contains(document.elementFromPoint(x, y))) covered.add(section.id || section.textContent);
    }
  }
  window.scrollTo(0, 0);
  return [...covered];
}
