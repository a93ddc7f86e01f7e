// The map: a camera, the painter's newest image, and the few things that are drawn over it.

import { blank, byId, show } from "./dom.js";
import { drawOverlay } from "./overlay.js";

const minScale = 50, maxScale = 2e6;
/** A press that moves less than this many pixels is a click. */
const clickSlack = 4;
const reach = 12;

export class NetworkMap {
  /** @type {Chart | undefined} */
  chart;
  /** The switches' ids, by name. @type {Map<string, number>} */
  ids = new Map();
  /** @type {Camera} */
  camera = { scale: 1, dx: 0, dy: 0 };
  /** @type {{path: number[], waypoints: number[]} | undefined} */
  route;
  /** A service's path, and its ends and the switch that its status blames. @type {{path: number[], marks: number[], sound: boolean} | undefined} */
  service;
  /** @type {number | undefined} */
  selected;
  /** @type {number | undefined} */
  hovered;

  /** @type {Painting | undefined} */
  #painting;
  /** What the painter has yet to be told. @type {Pick<Order, "chart" | "links"> | undefined} */
  #news;
  #painterBusy = false;
  #frameDue = false;
  #painter;

  /** @param {HTMLCanvasElement} canvas @param {(id: number | undefined) => void} onPick */
  constructor(canvas, onPick) {
    this.canvas = canvas;
    const source = "painter.js";
    const policy = globalThis.trustedTypes?.createPolicy("painter", { createScriptURL: () => source });
    this.#painter = new Worker(policy?.createScriptURL(source) ?? source, { type: "module" });
    this.#painter.onmessage = ({ data }) => {
      this.#painting?.image.close();
      this.#painting = data;
      this.#painterBusy = false;
      this.canvas.dataset.painted = "true";
      byId("no-map").hidden = true;
      this.redraw();
      if (this.#news) this.#repaint();
    };
    // It has failed to load, or to paint. It gets no more orders, so its last image would stay for good.
    this.#painter.onerror = () => {
      this.#painting = undefined;
      this.redraw();
      show("no-map", "The map cannot be drawn, as a part of the page has failed. Reload the page.");
      byId("no-map").hidden = false;
    };
    new ResizeObserver(() => this.#repaint()).observe(canvas);
    this.#listen(onPick);
  }

  /** @param {Chart} chart */
  setChart(chart) {
    const first = !this.chart;
    this.chart = chart;
    this.ids = new Map(chart.names.map((name, id) => [name, id]));
    this.route = this.service = this.selected = this.hovered = undefined;
    this.#news = { chart };
    if (first) this.fit();
  }

  /** @param {Links} links */
  setLinks(links) {
    this.#news = { ...this.#news, links };
    this.#repaint();
  }

  /** Moves the camera to show some switches, or all. @param {number[]} [ids] */
  fit(ids) {
    if (!this.chart?.names.length) return;
    // One switch is shown among some tens of its neighbours.
    const least = Math.max(0.02, 0.8 / Math.sqrt(this.chart.names.length));
    /** @param {number[]} all */
    const extent = (all) => {
      const some = ids?.map((id) => all[id]) ?? all;
      const low = some.reduce((a, b) => Math.min(a, b)), high = some.reduce((a, b) => Math.max(a, b));
      return { middle: (low + high) / 2, size: Math.max(high - low, least) };
    };
    const x = extent(this.chart.x), y = extent(this.chart.y);
    const { clientWidth: width, clientHeight: height } = this.canvas;
    // They go beside the cards or below them, whichever leaves more room. In a narrow window the cards are off the map.
    const { offsetLeft, offsetTop, offsetWidth, offsetHeight } = byId("cards");
    const [{ left, top, scale }] = (offsetTop >= height ? [[0, 0]] : [[offsetLeft + offsetWidth, 0], [0, offsetTop + offsetHeight]])
      .map(([left, top]) => ({ left, top, scale: (ids ? 0.7 : 0.92) * Math.min((width - left) / x.size, (height - top) / y.size) }))
      .sort((a, b) => b.scale - a.scale);
    if (scale > 0) this.#move({ scale, dx: (left + width) / 2 - x.middle * scale, dy: (top + height) / 2 - y.middle * scale });
  }

  /** @param {number} factor */
  zoom(factor, x = this.canvas.clientWidth / 2, y = this.canvas.clientHeight / 2) {
    const old = this.camera, scale = Math.min(maxScale, Math.max(minScale, old.scale * factor));
    this.#move({ scale, dx: x + (old.dx - x) * scale / old.scale, dy: y + (old.dy - y) * scale / old.scale });
  }

  /** @param {number} x @param {number} y */
  #pan(x, y) {
    this.#move({ ...this.camera, dx: this.camera.dx + x, dy: this.camera.dy + y });
  }

  /** @param {Camera} camera */
  #move(camera) {
    this.camera = camera;
    this.#repaint();
  }

  /**
   * Orders a new image. At most one is under way, so the painter never falls behind.
   * A chart waits for its links, without which every link would be drawn as usable.
   */
  #repaint() {
    this.redraw();
    this.#news ??= {};
    if (this.#painterBusy || !this.chart || this.#news.chart && !this.#news.links) return;
    const { clientWidth: width, clientHeight: height } = this.canvas;
    this.#painter.postMessage({ ...this.#news, camera: this.camera, width, height, ratio: Math.min(devicePixelRatio, 2) });
    this.#news = undefined;
    this.#painterBusy = true;
  }

  redraw() {
    if (this.#frameDue) return;
    this.#frameDue = true;
    requestAnimationFrame(() => {
      this.#frameDue = false;
      const context = blank(this.canvas);
      if (!this.#painting || !this.chart) return;
      const { image, camera, width, height } = this.#painting, grown = this.camera.scale / camera.scale;
      context.drawImage(image, this.camera.dx - camera.dx * grown, this.camera.dy - camera.dy * grown, width * grown, height * grown);
      drawOverlay(context, this, this.chart);
    });
  }

  /** Returns the switch nearest to a pointer, if one is in reach. @param {MouseEvent} event */
  #switchAt({ offsetX, offsetY }) {
    const { x = [], y = [] } = this.chart ?? {}, { scale, dx, dy } = this.camera;
    let nearest, least = reach ** 2;
    for (let id = 0; id < x.length; id++) {
      const distance = (x[id] * scale + dx - offsetX) ** 2 + (y[id] * scale + dy - offsetY) ** 2;
      if (distance < least) [nearest, least] = [id, distance];
    }
    return nearest;
  }

  /** @param {(id: number | undefined) => void} onPick */
  #listen(onPick) {
    const canvas = this.canvas;
    let dragged = 0;
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      dragged = 0;
    };
    canvas.onpointermove = (event) => {
      if (canvas.hasPointerCapture(event.pointerId)) {
        dragged += Math.hypot(event.movementX, event.movementY);
        this.#pan(event.movementX, event.movementY);
      } else {
        this.hovered = this.#switchAt(event);
        this.redraw();
      }
    };
    canvas.onclick = (event) => dragged < clickSlack && onPick(this.#switchAt(event));
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), event.offsetX, event.offsetY);
    }, { passive: false });
    const step = 80;
    /** @type {Record<string, () => void>} */
    const keys = {
      ArrowLeft: () => this.#pan(step, 0), ArrowRight: () => this.#pan(-step, 0),
      ArrowUp: () => this.#pan(0, step), ArrowDown: () => this.#pan(0, -step),
      "+": () => this.zoom(1.5), "=": () => this.zoom(1.5), "-": () => this.zoom(1 / 1.5),
    };
    canvas.onkeydown = (event) => event.ctrlKey || event.metaKey || keys[event.key]?.();
  }
}
