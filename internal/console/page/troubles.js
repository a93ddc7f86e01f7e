// The lists under the map: links that are down or quarantined, and switches that are dead or silent.

import { button, count, element, show, showRows, utc } from "./dom.js";

const maxListed = 100;
const day = 24 * 3600_000;

/** @typedef {[key: string, cells: Node[]]} Row */

/** @param {State} state @param {Chart} chart @param {(...ids: number[]) => void} visit */
export function showTroubles({ links, version, now }, { names }, visit) {
  /** @param {string} label @param {number[]} ids @param {string} tone @param {string} note @returns {Row} */
  const row = (label, ids, tone, note) => [label, [
    Object.assign(button("link line", label, () => visit(...ids)), { title: label }),
    Object.assign(element("span", `toned ${tone}`, note), { title: note }),
  ]];
  /** @param {Ends} l @param {string} tone @param {string} note */
  const link = (l, tone, note) => row(`${names[l.a]}:${l.aPort} – ${names[l.b]}:${l.bPort}`, [l.a, l.b], tone, note);
  /** @param {string} id @param {Row[]} rows @param {number} total @param {string} none */
  const list = (id, rows, total, none) => {
    const note = !version ? "Not known yet." : !total ? none : total > rows.length && `and ${count(total - rows.length)} more; see cairnctl links`;
    showRows(id, note ? [...rows, ["", [element("span", "dim", note)]]] : rows);
  };

  /** @param {number} ms */
  const since = (ms) => !ms ? "never up" : now - ms < day ? utc(ms).slice(11) : utc(ms).slice(0, 10);
  list("down", links.down.map((l) => link(l, "bad", since(l.since))), links.numCut, "No link is down.");
  show("down-more", links.numCut > 1 && "newest first");
  list("quarantine", links.quarantined.slice(0, maxListed).map((l) => link(l, "warn", l.why.replace("quarantined: ", ""))),
    links.numQuarantined, "No link is up against the plan.");

  const dead = new Set(links.dead), silent = new Set(links.silent), ailing = [...new Set([...dead, ...silent])];
  list("ailing", ailing.slice(0, maxListed).map((id) =>
    row(names[id], [id], dead.has(id) ? "bad" : "warn", [dead.has(id) && "dead", silent.has(id) && "silent"].filter(Boolean).join(", "))),
  ailing.length, "None is dead or silent.");
}
