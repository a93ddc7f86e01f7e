// The search box, which finds switches by name, region or role, and services by name or prefix.

import { button, byId, call, count, element, show } from "./dom.js";
import { nameOf, stateOf } from "./services.js";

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

/** @param {import("./map.js").NetworkMap} map @param {import("./inspect.js").Inspector} inspector */
export function startSearch(map, inspector) {
  const box = /** @type {HTMLInputElement} */ (byId("search")), found = byId("found");
  /** @param {string} name @param {() => void} visit @param {Node} note */
  const row = (name, visit, note) => element("li", "spread", button("link line", name, () => {
    visit();
    map.canvas.focus();
  }), note);
  /** The mirror is asked for services one text at a time. @type {Promise<void>} */
  let asked = Promise.resolve();
  box.oninput = box.onfocus = () => {
    const { chart } = map, text = box.value.trim(), current = () => box.value.trim() === text;
    if (!chart || !text) return show("found");
    const ids = matching(chart, text);
    const switches = ids.slice(0, maxFound).map((id) =>
      row(chart.names[id], () => inspector.visit(map.ids.get(chart.names[id]) ?? -1), element("span", "dim", `${chart.roles[id]} in ${chart.regions[id]}`)));
    // A switch and a service may have one name, so no row is kept from the last list.
    found.replaceChildren(...switches, ...ids.length > maxFound ? [element("li", "dim", `and ${count(ids.length - maxFound)} more`)] : []);
    const last = found.appendChild(element("li", "dim", "Looking for services."));
    asked = asked.then(async () => {
      if (!current()) return;
      /** @type {ServicesInfo} */
      const { listed = [], nextPage } = (await call("Services", { filter: { text }, limit: maxFound })).status;
      const note = nextPage ? "and more services" : !ids.length && !listed.length && "No switch or service matches.";
      last.replaceWith(...listed.map((s) => row(nameOf(s), () => inspector.visitService(nameOf(s)), element("span", "dim", `${s.prefix} `, stateOf(s.state)))),
        ...note ? [element("li", "dim", note)] : []);
    }).catch(() => last.replaceChildren("The services could not be searched."));
  };
  box.onkeydown = async ({ key }) => {
    if (key !== "Enter") return;
    const exact = () => [...found.querySelectorAll("button")].find((b) => b.textContent === box.value.trim());
    if (!exact()) await asked;
    (exact() ?? found.querySelector("button"))?.click();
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
