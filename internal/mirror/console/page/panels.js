// The header and the side panels, which show a State.

import { blank, byId, count, element, several, show, style, utc } from "./dom.js";

const minPlotSpan = 20_000;
/** The plot's line breaks at a gap of this length. */
const plotGap = 5000;

/** @param {State} state @param {Chart} chart */
export function showState(state, chart) {
  const { links } = state;
  show("cluster", `cluster ${state.cluster.slice(0, 12)} · epoch ${state.epoch}`);
  const counts = {
    version: state.version, dead: links.dead.length, silent: links.silent.length,
    usable: links.numUsable, unvouched: links.numUnvouched, cut: links.numCut, held: links.numHeld, quarantined: links.numQuarantined,
  };
  show("switches", count(chart.names.length));
  for (const [id, n] of Object.entries(counts)) show(id, count(n));
  byId("attention").hidden = !state.warnings.length;
  show("warnings", ...state.warnings.map((warning) => element("li", "toned warn", warning)));
  showControllers(state);
  showLatency(state);
  show("accusations", ...state.accusations.map(accusation),
    !state.accusations.length && element("li", "dim", "No controller has been proved to lie."));
  document.body.classList.remove("lost");
}

/** @param {string} why */
const marginNotKnown = (why) => [element("p", "figure toned", "Margin not known"), element("p", "dim", why)];

/** Takes back all that says that things are well, since nobody knows. */
export function showLost() {
  document.body.classList.add("lost");
  show("margin", ...marginNotKnown("This is what the mirror last said."));
  show("fatal");
  show("latency", element("span", "dim", "Not known."));
  blank(/** @type {HTMLCanvasElement} */ (byId("plot")));
}

/** @param {State} state */
function showControllers({ controllers, known, well, quorum, leader, term, fatalSites }) {
  const spare = well - quorum;
  const [tone, margin] = spare < 0 ? ["bad", "Too few controllers are well"]
    : spare === 0 ? ["warn", "Can take no more failures"] : ["good", `Can take ${several(spare, "more failure")}`];
  const unheard = controllers.filter((c) => !c.phase).length;
  show("margin", ...known
    ? [element("p", `figure toned ${tone}`, margin), element("p", "dim", `${well} of ${controllers.length} are well, and writes need ${quorum}.`)]
    : marginNotKnown(`${unheard} of ${controllers.length} do not answer this mirror.`));
  show("term", leader ? `term ${count(term)}` : known ? "no agreed leader" : "leader not known");
  show("fatal", fatalSites.length && spare >= 0 ? `Writes stop if site ${fatalSites.join(" or ")} is lost.` : "");
  show("controllers", ...controllers.map((c) => {
    const tone = !c.phase || c.convicted ? "bad" : c.phase !== "voting" || c.stale ? "warn" : "good";
    const doing = [c.convicted && "convicted", c.phase || "unreachable", c.stale && "stale"].filter(Boolean).join(", ");
    return element("li", tone, Object.assign(element("b", "", c.name), { title: c.release }),
      element("span", "dim", `${c.site} `, c.name === leader && element("span", "pill", "leader")),
      element("span", "toned", doing), element("span", "dim version", c.version ? count(c.version) : "–"),
      !!c.why && element("span", "dim why", c.why));
  }));
}

/** @param {Accusation} a */
function accusation(a) {
  const file = `${a.controller}-${a.id.slice(0, 8)}.json`;
  const link = Object.assign(element("a", "", "Download the proof"), { href: `console/evidence/${a.id}`, download: file });
  return element("li", a.pardoned ? "item" : "item bad",
    element("p", "spread", element("b", "", `${a.controller} lied `, a.pardoned && element("span", "pill", "pardoned")),
      element("span", "dim", utc(a.time))),
    element("p", "", a.what),
    element("p", "dim", link, ` (${count(a.size)} bytes), and check it offline with `, element("code", "", "cairnctl verify")));
}

/** @param {State} state */
function showLatency({ latency: { points: latency, window }, promise, now }) {
  const last = latency.find((point) => point.at === now);
  /** @param {string} name @param {number} ms @param {string} tone */
  const figure = (name, ms, tone) => element("span", "dim",
    element("span", `figure toned ${tone}`, `${last && ms >= last.top ? "over " : ""}${ms.toFixed(ms < 10 ? 1 : 0)} ms`), ` ${name}`);
  show("latency", ...last
    ? [figure("p99", last.p99, last.p99 > promise ? "bad" : "good"), figure("median", last.p50, "")]
    : [element("span", "dim", window ? `No report has committed in the last ${(window / 1000).toFixed(1)} s.` : "Not known.")]);

  const canvas = /** @type {HTMLCanvasElement} */ (byId("plot"));
  const context = blank(canvas), { clientWidth: width, clientHeight: height } = canvas;
  const top = Math.max(promise, ...latency.map((point) => point.p99)), room = 14;
  const plotSpan = Math.max(minPlotSpan, now - (latency[0]?.at ?? now));
  show("span", `last ${Math.round(plotSpan / 1000)} s`);
  /** A square-root scale shows both ordinary times and the promise. @param {number} ms */
  const y = (ms) => height - 1 - (height - room) * Math.sqrt(ms / top);
  Object.assign(context, { fillStyle: style("line") }).fillRect(0, y(0), width, 1);
  context.fillRect(0, Math.round(y(promise)), width, 1);
  Object.assign(context, { fillStyle: style("dim"), font: `10px ${style("font")}` }).fillText(`promised: ${promise} ms`, 0, y(promise) - 3);
  for (const [series, colour] of /** @type {const} */ ([["p50", "dim"], ["p99", "good"]])) {
    context.beginPath();
    latency.forEach((point, i) => {
      const joined = i > 0 && point.at - latency[i - 1].at < plotGap;
      context[joined ? "lineTo" : "moveTo"](width * (1 - (now - point.at) / plotSpan), y(point[series]));
    });
    Object.assign(context, { strokeStyle: style(colour), lineWidth: 1.5, lineJoin: "round" }).stroke();
  }
}
