// A service's history, on its card.

import { byId, element, show, stream, utc } from "./dom.js";
import { asking, stateOf } from "./services.js";

/** @typedef {{ at: number, seconds: number, state: string, path?: string[], cause: string }} Span */

/** Ends the search for a history, since that keeps the mirror busy. */
let searching = new AbortController();

/** How the service stood at the end of the history that is shown, if that is known. @type {string | undefined} */
let ending;

/** @param {{ state: string, path?: string[] } | undefined} s */
const standing = (s) => `${s?.state ?? "absent"} ${s?.path ?? ""}`;

/** @param {number} ms since 1970 */
const clock = (ms) => utc(ms).slice(11);

/** @param {number} seconds */
function lengthOf(seconds) {
  if (seconds < 60) return `${seconds.toFixed(3)} s`;
  const whole = Math.round(seconds), hours = Math.floor(whole / 3600);
  return `${hours ? `${hours} h ` : ""}${Math.floor(whole / 60) % 60} min ${whole % 60} s`;
}

/** As in cairnctl, the time in breach counts as down. @param {Span} span */
const lossOf = ({ state }) => ({ down: "down", breach: "down", unknown: "unknown" })[state];

/** Joins the spans of each time that the service was down or unknown. Each has the cause of its longest part. @param {Span[]} spans */
function outagesIn(spans) {
  /** @type {(Span & { longest: number })[]} */
  const outages = [];
  spans.forEach((span, i) => {
    const state = lossOf(span);
    if (!state) return;
    if (!i || lossOf(spans[i - 1]) !== state) outages.push({ at: span.at, state, seconds: 0, cause: "", longest: -1 });
    const outage = outages[outages.length - 1];
    outage.seconds += span.seconds;
    if (span.seconds > outage.longest) Object.assign(outage, { longest: span.seconds, cause: span.cause });
  });
  return outages;
}

/** @param {Span} span */
const row = ({ at, seconds, state, path, cause }) => element("li", "item",
  element("p", "spread", element("span", "", stateOf(state), ` for ${lengthOf(seconds)}`), element("span", "dim", clock(at))),
  element("p", "", cause), !!path && element("p", "dim", path.join(" › ")));

/** Shows the totals, the outages, and then every change, newest first. @param {Span[]} spans @param {number} until */
function showSpans(spans, until) {
  const outages = outagesIn(spans), all = document.createDocumentFragment();
  /** @param {string} state */
  const total = (state) => lengthOf(outages.reduce((sum, o) => sum + (o.state === state ? o.seconds : 0), 0));
  all.append(element("li", "", `Taken at ${clock(until)}. In all: down for ${total("down")}, unknown for ${total("unknown")}.`));
  for (const [title, list] of /** @type {const} */ ([["Outages", outages], ["Every change", spans]])) {
    if (list.length) all.append(element("li", "heading dim", title));
    for (const span of list.toReversed()) all.append(row(span));
  }
  byId("history").replaceChildren(all);
}

/** @param {boolean} old */
function markOld(old) {
  byId("history-old").hidden = !byId("history").classList.toggle("old", old);
}

/** Marks the history as out of date once its service stands otherwise. @param {ServiceInfo | undefined} now */
export function compareHistory(now) {
  if (ending && ending !== standing(now)) markOld(true);
}

/** Shows a service's changes in the minutes up to now. With no name it shows none. @param {string} [name] */
export async function showHistory(name, minutes = 0, now = 0) {
  searching.abort();
  const { signal } = searching = new AbortController();
  ending = undefined;
  markOld(false);
  if (!name) return show("history");
  /** @type {Span[]} */
  const spans = [], since = now - minutes * 60_000, began = performance.now();
  let reached = since;
  const progress = () => signal.aborted || show("history", element("li", "dim",
    `Searching the archive, for ${Math.round((performance.now() - began) / 1000)} s so far. It has passed ${clock(reached)}.`));
  const ticks = setInterval(progress, 500);
  progress();
  try {
    /** @type {AsyncIterable<ServiceChange>} */
    const changes = stream("ServiceHistory", { ...asking(name), since: new Date(since).toISOString() }, signal);
    for await (const change of changes) {
      const at = Date.parse(change.time), seconds = parseFloat(change.length);
      spans.push({ ...change, at, seconds });
      reached = at + 1000 * seconds;
    }
    if (signal.aborted) return;
    showSpans(spans, reached);
    ending = standing(spans.findLast((span) => "version" in span));
  } catch (error) {
    if (!signal.aborted) show("history", element("li", "toned warn", `No history: ${/** @type {Error} */ (error).message}.`));
  } finally {
    clearInterval(ticks);
  }
}
