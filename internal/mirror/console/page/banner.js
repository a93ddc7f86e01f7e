// The banner over the map, and the pill in the header, which say that the view is stale.

import { Deferral, Refusal, byId, count, several, show } from "./dom.js";

/** The banner comes at once, and goes when the view has been fresh for this long, so that it cannot flicker. */
const calm = 5000;

let last = { at: -Infinity, why: "" };

/** @param {"fresh" | "unsteady" | "stale"} word @param {string} text */
function announce(word, text) {
  show("banner", text);
  byId("banner").hidden = !text;
  document.body.classList.toggle("stale", !!text);
  document.title = text ? `${word.toUpperCase()} · Cairn` : "Cairn";
  show("freshness", word);
  byId("freshness").className = `pill ${text ? "warn" : "good"}`;
}

/** @param {State} state */
export function showFreshness({ stale, why, version, age }) {
  if (stale) {
    last = { at: performance.now(), why };
    const shown = `This is version ${count(version)}, from ${several(Math.round(age / 1000), "second")} ago, and the network may have changed`;
    announce("stale", `Stale. ${shown}: ${why}.`);
  } else if (performance.now() - last.at < calm) {
    announce("unsteady", `Unsteady. The view is fresh now, but was stale a moment ago: ${last.why}.`);
  } else {
    announce("fresh", "");
  }
}

/** What the page may be without: the banner meanwhile, and the reason that it gives afterwards. */
const losses = {
  mirror: ["This page cannot reach its mirror, so all that it shows may be out of date. It keeps trying.", "this page could not reach its mirror"],
  chart: ["This page has yet to load the network's current wiring, so all that it shows may be out of date. It keeps trying.", "this page was loading the wiring"],
};

/** @param {keyof typeof losses | Refusal} loss */
export function showLoss(loss) {
  const [text, why] = loss instanceof Deferral
    ? [`The mirror refuses this page for now: ${loss.message}. It keeps trying.`, "the mirror had yet to reach the cluster"] : loss instanceof Refusal
    ? [`The mirror refuses this page: ${loss.message}. Reload the page to be asked for it.`, "the mirror refused this page's token"] : losses[loss];
  last = { at: performance.now(), why };
  announce("stale", `Stale. ${text}`);
}
