// The search box, which finds switches by name, region or role.

import { button, byId, count, element, show } from "./dom.js";

const maxFound = 12;

/**
 * Returns the switches that have every word typed in their name, region or role. Those whose name it is come
 * first, and then those whose name starts with it.
 * @param {Chart} chart @param {string} typed
 */
export function matching({ names, regions, roles }, typed) {
  const whole = typed.trim(), lower = whole.toLowerCase(), words = lower.split(/\s+/);
  /** @param {number} id */
  const rank = (id) => names[id] === whole ? 0 : names[id].toLowerCase().startsWith(lower) ? 1 : 2;
  return [...names.keys()].filter((id) => {
    const text = `${names[id]} ${regions[id]} ${roles[id]}`.toLowerCase();
    return words.every((word) => text.includes(word));
  }).sort((a, b) => rank(a) - rank(b));
}

/** @param {import("./map.js").NetworkMap} map @param {(id: number) => void} visit */
export function startSearch(map, visit) {
  const box = /** @type {HTMLInputElement} */ (byId("search")), found = byId("found");
  /** @param {string} name */
  const choose = (name) => {
    const id = map.ids.get(name);
    if (id !== undefined) visit(id);
    map.canvas.focus();
  };
  box.oninput = box.onfocus = () => {
    const { chart } = map;
    if (!chart || !box.value.trim()) return show("found");
    const ids = matching(chart, box.value);
    show("found",
      ...ids.slice(0, maxFound).map((id) => element("li", "spread",
        button("link line", chart.names[id], () => choose(chart.names[id])), element("span", "dim", `${chart.roles[id]} in ${chart.regions[id]}`))),
      ids.length > maxFound && element("li", "dim", `and ${count(ids.length - maxFound)} more`),
      !ids.length && element("li", "dim", "No switch matches."));
  };
  box.onkeydown = ({ key }) => {
    if (key === "Enter") found.querySelector("button")?.click();
  };
  // Safari gives a button no focus, so the list would close before the click arrived.
  found.onmousedown = (event) => event.preventDefault();
  addEventListener("keydown", (event) => {
    if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    box.focus();
    box.select();
  });
}
