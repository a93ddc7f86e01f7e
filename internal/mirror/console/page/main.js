// Asks the mirror for its state twice a second, and shows it.

import { showFreshness, showLoss } from "./banner.js";
import { Refusal, byId, get, show } from "./dom.js";
import { Inspector } from "./inspect.js";
import { NetworkMap } from "./map.js";
import { showLost, showState } from "./panels.js";
import { startSearch } from "./search.js";
import { showServices, showServicesLost } from "./services.js";
import { showTroubles } from "./troubles.js";

const pollEvery = 500;
const chartPatience = 60_000;

/** @param {number} ms */
const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

const map = new NetworkMap(/** @type {HTMLCanvasElement} */ (byId("canvas")),
  (id) => inspector.want({ switch: map.chart?.names[id ?? -1] ?? "" }));
const inspector = new Inspector(map);
startSearch(map, inspector);
byId("zoom-in").onclick = () => map.zoom(2);
byId("zoom-out").onclick = () => map.zoom(0.5);
byId("zoom-all").onclick = () => map.fit();

/** The request for a chart that is under way. @type {Promise<void> | undefined} */
let loading;

async function loadChart() {
  /** @type {Chart} */
  const chart = await get("console/chart", chartPatience);
  map.setChart(chart);
  show("map-note", chart.geographic ? "Placed by the plan's coordinates" : "Placed by the wiring, since most switches have no coordinates");
}

/** @param {"mirror" | "chart" | Refusal} loss */
function lose(loss) {
  showLoss(loss);
  showLost();
}

/** Once there is a map, this ends by showing either a state or that there is none. A chart may take long, so polls go on while it loads. */
async function poll() {
  /** @type {State} */
  const state = await get("console/state");
  if (state.chart !== map.chart?.id) {
    loading ??= loadChart().catch(console.warn).finally(() => loading = undefined);
    await Promise.race([loading, pause(pollEvery)]);
  }
  const { chart } = map;
  if (!chart) return;
  if (state.chart !== chart.id) return lose("chart");
  map.setLinks(state.links);
  showFreshness(state);
  showState(state, chart);
  showTroubles(state, chart, (...ids) => inspector.visit(...ids));
  inspector.state = state;
}

/** @param {() => Promise<void>} step @param {(error: unknown) => void} failed */
async function repeat(step, failed = () => {}) {
  for (;; await pause(pollEvery)) {
    await step().catch((error) => {
      console.warn(error);
      failed(error);
    });
  }
}

// None waits for another, so slow cards cannot put off the banner.
repeat(poll, (error) => lose(error instanceof Refusal ? error : "mirror"));
repeat(() => inspector.refresh());
repeat(() => showServices((name) => inspector.visitService(name), inspector.state), showServicesLost);
