// The lists of links that are down or quarantined, of switches that are dead or silent, and of drains.

import { bit } from "./bits.js";
import { button, byId, count, element, show, showRows, utc } from "./dom.js";

const maxListed = 100;
const day = 24 * 3600_000;

/** @typedef {[key: string, cells: Node[]]} Row */

/** The chart whose ids the rows go by. */
let listed = "";

/** @param {State} state @param {Chart} chart @param {(...ids: number[]) => void} visit */
export function showTroubles({ links, drains, now }, { id: chart, names }, visit) {
  if (listed !== chart) ["down", "quarantine", "ailing", "drains"].forEach((id) => show(id));
  listed = chart;
  /** @param {string} label @param {number[]} ids @param {string} tone @param {string} note */
  const cells = (label, ids, tone, note) => [
    Object.assign(button("link line", label, () => visit(...ids)), { title: label }),
    Object.assign(element("span", `toned ${tone}`, note), { title: note }),
  ];
  /** @param {Ends} l */
  const nameOf = (l) => `${names[l.a]}:${l.aPort} – ${names[l.b]}:${l.bPort}`;
  /** @param {string} id @param {Row[]} rows @param {number} total @param {string} none @param {(key: string) => boolean} holds */
  const list = (id, rows, total, none, holds) => {
    const note = !total ? none : total > rows.length && `and ${count(total - rows.length)} more; see cairnctl links`;
    showRows(id, note ? [...rows, ["", [element("span", "dim", note)]]] : rows, (key) => !!key && holds(key));
  };

  /** @param {number} ms */
  const since = (ms) => !ms ? "never up" : now - ms < day ? utc(ms).slice(11) : utc(ms).slice(0, 10);
  const cut = atob(links.cut);
  list("down", links.down.map((l) => [`${l.id}`, cells(nameOf(l), [l.a, l.b], "bad", `${l.drained ? "drained, " : ""}${since(l.since)}`)]),
    links.numCut, "No link is down.", (id) => bit(cut, Number(id)) === 1);
  show("down-more", links.numCut > 1 && "newest first");

  const { quarantined } = links;
  list("quarantine", quarantined.slice(0, maxListed).map((l) => [nameOf(l), cells(nameOf(l), [l.a, l.b], "warn", l.why.replace("quarantined: ", ""))]),
    links.numQuarantined, "No link is up against the plan.", (name) => quarantined.some((l) => nameOf(l) === name));

  const dead = new Set(links.dead), silent = new Set(links.silent), ailing = new Set([...dead, ...silent]);
  /** @param {number} id */
  const ailment = (id) => [dead.has(id) && "dead", silent.has(id) && "silent"].filter(Boolean).join(", ");
  list("ailing", [...ailing].slice(0, maxListed).map((id) => [`${id}`, cells(names[id], [id], dead.has(id) ? "bad" : "warn", ailment(id))]),
    ailing.size, "No switch is dead or silent.", (id) => ailing.has(Number(id)));

  byId("drained").hidden = !drains.length;
  show("drains", ...drains.map((d) => element("li", "item",
    element("p", "spread", button("link", [names[d.switch], d.port].filter(Boolean).join(":"), () => visit(d.switch)), element("span", "dim", `until ${utc(d.until)}`)),
    element("p", "dim", d.reason))));
}
