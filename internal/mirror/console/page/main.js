// Asks the mirror for its state twice a second, and shows it.

import { showFreshness, showUnreachable } from "./banner.js";
import { byId, get, show } from "./dom.js";
import { Inspector } from "./inspect.js";
import { NetworkMap } from "./map.js";
import { showLost, showState } from "./panels.js";
import { startSearch } from "./search.js";
import { showTroubles } from "./troubles.js";

const pollEvery = 500;
const chartPatience = 60_000;

const map = new NetworkMap(/** @type {HTMLCanvasElement} */ (byId("canvas")),
  (id) => inspector.want({ switch: map.chart?.names[id ?? -1] ?? "" }));
const inspector = new Inspector(map);
startSearch(map, (id) => inspector.visit(id));
byId("zoom-in").onclick = () => map.zoom(2);
byId("zoom-out").onclick = () => map.zoom(0.5);
byId("zoom-all").onclick = () => map.fit();

async function loadChart() {
  /** @type {Chart} */
  const chart = await get("console/chart", chartPatience);
  map.setChart(chart);
  show("map-note", chart.geographic ? "Placed by the plan's coordinates" : "Placed by the wiring, since most switches have no coordinates");
  return chart;
}

async function poll() {
  const chart = map.chart ?? await loadChart();
  /** @type {State} */
  const state = await get("console/state");
  if (state.chart !== chart.id) {
    await loadChart();
    return;
  }
  map.setLinks(state.links);
  showFreshness(state);
  showState(state, chart);
  showTroubles(state, chart, (...ids) => inspector.visit(...ids));
  await inspector.refresh();
}

for (;;) {
  await poll().catch((error) => {
    console.warn(error);
    showUnreachable();
    showLost();
  });
  await new Promise((resume) => setTimeout(resume, pollEvery));
}
