// The search box, which finds switches by name, region or role, and services by name or prefix.

import { button, byId, call, count, element, show } from "./dom.js";
import { asking, nameOf, stateOf } from "./services.js";

const maxFound = 12;
/** The best are chosen among this many services. */
const maxRanked = 200;
const renewEvery = 1000;

/** Says whether a text may name a service, and is no address or prefix. @param {string} text */
const isName = (text) => !/[\s:]|^\d+\.[\d./]*$/.test(text);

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

/**
 * Returns the services that match a text, and whether there are more. One whose name it is comes first. Those that hold an address
 * follow by the length of their prefixes, and then those whose names start with it.
 * @param {string} text
 */
async function findServices(text) {
  /** @type {ServicesInfo[]} */
  const [{ listed = [], nextPage }, named] = await Promise.all([
    call("Services", { filter: { text }, limit: maxRanked }).then(({ status }) => status),
    isName(text) && call("Services", asking(text)).then(({ status }) => status, () => undefined), // The list may end before it.
  ]);
  const exact = named?.listed?.filter((s) => nameOf(s) === text) ?? [], lower = text.toLowerCase();
  /** @param {ServiceInfo} s */
  const rank = (s) => s.name.toLowerCase() === lower ? -1000
    : !`${nameOf(s)} ${s.prefix}`.toLowerCase().includes(lower) || s.prefix.startsWith(`${lower}/`) ? -1 - Number(s.prefix.split("/")[1])
    : s.name.toLowerCase().startsWith(lower) ? 0 : 1;
  const all = [...exact, ...listed.filter((s) => !exact.length || nameOf(s) !== text).sort((a, b) => rank(a) - rank(b))];
  return { services: all.slice(0, maxFound), more: !!nextPage || all.length > maxFound };
}

/** @param {import("./map.js").NetworkMap} map @param {import("./inspect.js").Inspector} inspector */
export function startSearch(map, inspector) {
  const box = /** @type {HTMLInputElement} */ (byId("search")), found = byId("found"), results = byId("results");
  /** @param {string} label @param {() => void} visit */
  const link = (label, visit) => button("link line", label, () => {
    visit();
    map.canvas.focus();
  });
  /** The mirror is asked for services one text at a time. @type {Promise<void>} */
  let asked = Promise.resolve();
  /** Asks again for the text that is shown. */
  let renew = async () => {};
  box.oninput = box.onfocus = () => {
    const { chart } = map, text = box.value.trim();
    // A switch and a service may have one name, so no row is kept from another text's list.
    found.replaceChildren();
    show("found-past");
    renew = async () => {};
    if (!chart || !text) return;
    const ids = matching(chart, text);
    /** @param {(Node | false)[]} services */
    const list = (...services) => show("found", ...ids.slice(0, maxFound).map((id) => element("li", "spread",
      link(chart.names[id], () => inspector.visit(map.ids.get(chart.names[id]) ?? -1)), element("span", "dim", `${chart.roles[id]} in ${chart.regions[id]}`))),
    ids.length > maxFound && element("li", "dim", `and ${count(ids.length - maxFound)} more`), ...services);
    list(element("li", "dim", "Looking for services."));
    const own = renew = async () => {
      const answer = renew === own && await findServices(text).catch(() => undefined);
      if (renew !== own) return;
      if (!answer) return list(element("li", "dim", "The services could not be searched."));
      const { services, more } = answer, note = more ? "and more services" : !ids.length && !services.length && "No switch or service matches.";
      list(...services.map((s) => element("li", "spread", link(nameOf(s), () => inspector.visitService(nameOf(s))), element("span", "dim", `${s.prefix} `, stateOf(s.state)))),
        note && element("li", "dim", note));
      show("found-past", isName(text) && !map.ids.has(text) && !services.some((s) => nameOf(s) === text) &&
        link(`History of a removed service named ${text}`, () => inspector.visitPast(text)));
    };
    asked = asked.then(own);
  };
  // The services' states follow, while the list is open.
  const follow = () => setTimeout(async () => {
    if (results.checkVisibility()) await (asked = asked.then(renew));
    follow();
  }, renewEvery);
  follow();
  box.onkeydown = async ({ key }) => {
    if (key !== "Enter") return;
    const exact = () => [...found.querySelectorAll("button")].find((b) => b.textContent === box.value.trim());
    if (!exact()) await asked;
    (exact() ?? results.querySelector("button"))?.click();
  };
  // Safari gives a button no focus, so the list would close before the click arrived.
  results.onmousedown = (event) => event.preventDefault();
  addEventListener("keydown", (event) => {
    if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    box.focus();
    box.select();
  });
}
