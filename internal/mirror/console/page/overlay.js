// What is drawn over the painter's image in every frame: the route or the service, and names.

import { style } from "./dom.js";

/** Switches are named once no more than this many are in view, and regions until then. */
const maxNamed = 90;
/** A switch is not named while another is within this many pixels, since the name would hide it or seem to be its own. */
const elbowRoom = 32;

/** The middle of each region, largest first. @type {WeakMap<Chart, {name: string, x: number, y: number}[]>} */
const middles = new WeakMap();

/** @param {Chart} chart */
function regionsOf(chart) {
  let regions = middles.get(chart);
  if (!regions) {
    /** @type {Map<string, {name: string, x: number, y: number, n: number}>} */
    const sums = new Map();
    chart.regions.forEach((name, id) => {
      const { x = 0, y = 0, n = 0 } = sums.get(name) ?? {};
      sums.set(name, { name, x: x + chart.x[id], y: y + chart.y[id], n: n + 1 });
    });
    regions = [...sums.values()].sort((a, b) => b.n - a.n).slice(0, maxNamed).map(({ name, x, y, n }) => ({ name, x: x / n, y: y / n }));
    middles.set(chart, regions);
  }
  return regions;
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {import("./map.js").NetworkMap} map @param {Chart} chart
 */
export function drawOverlay(context, map, chart) {
  const { scale, dx, dy } = map.camera, ground = style("ground"), good = style("good"), text = style("text");
  /** @param {number} id @returns {[number, number]} */
  const at = (id) => [chart.x[id] * scale + dx, chart.y[id] * scale + dy];
  /** Strokes the path over a dark edge. @param {string} colour @param {number} width */
  const stroke = (colour, width) => {
    Object.assign(context, { strokeStyle: ground, lineWidth: width + 3, lineJoin: "round" }).stroke();
    Object.assign(context, { strokeStyle: colour, lineWidth: width }).stroke();
  };
  /** @param {number[]} ids @param {number} radius @param {string} colour */
  const rings = (ids, radius, colour) => {
    context.beginPath();
    for (const [x, y] of ids.map(at)) {
      context.moveTo(x + radius, y);
      context.arc(x, y, radius, 0, 2 * Math.PI);
    }
    stroke(colour, 2);
  };

  const label = labeller(context, ground);
  const path = (map.route ?? map.service)?.path ?? [], waypoints = map.route?.waypoints ?? [];
  const colour = map.service?.sound === false ? style("cut") : good;
  context.beginPath();
  path.forEach((id) => context.lineTo(...at(id)));
  stroke(colour, 3);
  rings(path, 1.5, text);
  const ends = [...new Set(map.service?.marks ?? (path.length ? [path[0], path[path.length - 1]] : []))];
  rings(ends, 7, colour);
  const marked = [map.hovered, map.selected].filter((id) => id !== undefined);
  rings(marked, 12, text);
  for (const waypoint of waypoints) {
    const id = path[waypoint], [x, y] = at(id);
    context.beginPath();
    context.roundRect(x - 8, y - 8, 16, 16, 3);
    stroke(text, 2);
    Object.assign(context, { fillStyle: good }).fill();
    label(`${chart.roles[id]} ${chart.names[id]}`, x, y - 22, good, true);
  }
  for (const id of [...marked, ...ends]) {
    const [x, y] = at(id);
    label(chart.names[id], x, y - 25, text, true) || label(chart.names[id], x, y + 25, text, true);
  }

  const { clientWidth: width, clientHeight: height } = map.canvas, visible = [], dim = style("dim");
  for (let id = 0; id < chart.x.length && visible.length <= maxNamed; id++) {
    const x = chart.x[id] * scale + dx, y = chart.y[id] * scale + dy;
    if (x > 0 && x < width && y > 0 && y < height) visible.push({ id, x, y });
  }
  const apart = visible.length > maxNamed ? [] : visible.filter((one, _, all) =>
    !all.some((other) => other !== one && Math.hypot(other.x - one.x, other.y - one.y) < elbowRoom));
  for (const { id, x, y } of apart) {
    if (![...marked, ...ends].includes(id)) label(chart.names[id], x, y + 19, dim);
  }
  if (apart.length < visible.length / 2) regionsOf(chart).forEach(({ name, x, y }) => label(name, x * scale + dx, y * scale + dy, text));
}

/**
 * Returns a function that writes a name, unless that would cover an earlier one.
 * @param {CanvasRenderingContext2D} context @param {string} ground
 */
function labeller(context, ground) {
  /** @type {{x: number, y: number, half: number}[]} */
  const taken = [];
  const font = style("font"), height = 18;
  Object.assign(context, { textAlign: "center", textBaseline: "middle" });
  /** @param {string} name @param {number} x @param {number} y @param {string} colour */
  return (name, x, y, colour, strong = false) => {
    context.font = `${strong ? "600 12px" : "11px"} ${font}`;
    const half = context.measureText(name).width / 2 + 5;
    if (taken.some((other) => Math.abs(other.y - y) < height && Math.abs(other.x - x) < other.half + half)) return false;
    taken.push({ x, y, half });
    context.beginPath();
    context.roundRect(x - half, y - height / 2, 2 * half, height, 4);
    Object.assign(context, { fillStyle: ground, globalAlpha: strong ? 0.92 : 0.7 }).fill();
    Object.assign(context, { fillStyle: colour, globalAlpha: 1 }).fillText(name, x, y + 0.5);
    return true;
  };
}
