// Building the page. Strings only ever become text nodes.

/** @typedef {Node | string | false} Child */

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {Child[]} children */
const present = (children) => children.filter((child) => child !== false);

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string} className @param {Child[]} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...present(children));
  return made;
}

/** @param {string} className @param {string} label @param {() => void} onclick */
export const button = (className, label, onclick) => Object.assign(element("button", className, label), { onclick });

/**
 * Gives an element these children, and keeps every node that has not changed. A click is lost if its button is
 * replaced between the press and the release. So what a button does must follow from its text.
 * @param {Node} parent @param {Child[]} children
 */
export function fill(parent, children) {
  const wanted = [...element("div", "", ...children).childNodes];
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
  wanted.forEach((node, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.appendChild(node);
    else if (old.isEqualNode(node)) return;
    else if (old instanceof HTMLElement && !old.onclick && old.cloneNode().isEqualNode(node.cloneNode())) fill(old, [...node.childNodes]);
    else old.replaceWith(node);
  });
}

/** @param {string} id @param {Child[]} children */
export const show = (id, ...children) => fill(byId(id), children);

/** In a list that is pointed at, this many rows keep their places. The newest come after them all the same. */
const maxHeld = 1000;
/** A row is struck out for this many milliseconds before it gives up its place. */
const struckFor = 5000;

/**
 * Shows a list of rows, each under a key. While someone points at the list, its rows keep their places: those that
 * have ended are struck out, and new ones go last. After a while the last row takes the place of a struck one, so that no other moves.
 * @param {string} id @param {[key: string, cells: Child[]][]} rows
 * @param {(key: string) => boolean} holds says whether a row that is no longer listed is still true
 */
export function showRows(id, rows, holds = () => false) {
  const list = byId(id), wanted = new Map(rows);
  const old = new Map([...list.querySelectorAll("li")].map((row) => [row.dataset.key ?? "", row]));
  const held = list.matches(":hover, :has(:focus-visible)") ? [...old.keys()].slice(0, maxHeld) : [];
  const keys = [...new Set([...held, ...wanted.keys()])], now = performance.now();
  /** @param {string} key */
  const free = (key) => !old.get(key)?.matches(":hover, :focus-within");
  /** @param {string} key */
  const spent = (key) => !wanted.has(key) && now - Number(old.get(key)?.dataset.held) > struckFor && free(key);
  for (let i = keys.length - 1; i >= 0 && free(keys[keys.length - 1]); i--) {
    if (spent(keys[i])) keys.copyWithin(i, -1).pop();
  }
  const kept = new Set(keys);
  old.forEach((row, key) => kept.has(key) || row.remove());
  keys.forEach((key, i) => {
    const row = old.get(key) ?? element("li", ""), cells = wanted.get(key);
    row.dataset.key = key;
    if (!row.classList.toggle("over", !cells && !holds(key))) row.dataset.held = `${now}`;
    if (cells) fill(row, cells);
    if (list.children[i] !== row) list.insertBefore(row, list.children[i]);
  });
}

/** @param {number} ms since 1970 */
export const utc = (ms) => `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** @param {number} n */
export const count = (n) => n.toLocaleString("en-US");

/** @param {number} n @param {string} thing */
export const several = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;

/** Reads a variable of the style sheet. @param {string} name */
export const style = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/**
 * Clears a canvas, and returns its context, which then counts in CSS pixels.
 * @param {HTMLCanvasElement} canvas
 */
export function blank(canvas) {
  const width = Math.round(canvas.clientWidth * devicePixelRatio);
  const height = Math.round(canvas.clientHeight * devicePixelRatio);
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.reset();
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

const patience = 3000;

/** The mirror does not take the page's token, or the name that it was called by. The message says why. */
export class Refusal extends Error {}

/** The mirror refuses the page only until it has reached the cluster. */
export class Deferral extends Refusal {}

/** The mirror has no such thing. The message says what it lacks. */
export class NotFound extends Error {}

/** Gets JSON from the mirror. @param {string} path @param {number} timeout in milliseconds */
export async function get(path, timeout = patience) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeout) });
  const body = await response.json();
  if (response.ok) return body;
  if ([401, 403, 421].includes(response.status)) throw new (response.headers.has("Retry-After") ? Deferral : Refusal)(body.message);
  throw new (body.code === "not_found" ? NotFound : Error)(body.message);
}

/** Calls the mirror's API. @param {string} method @param {object} request */
export const call = (method, request) =>
  get(`cairn.v1.ViewService/${method}?${new URLSearchParams({ connect: "v1", encoding: "json", message: JSON.stringify(request) })}`);

/**
 * Calls a method of the mirror that streams, and yields what it sends as that comes. Each message has a byte of flags and
 * its length before it, and the last says whether the call failed.
 * @param {string} method @param {object} request @param {AbortSignal} signal
 */
export async function* stream(method, request, signal) {
  const text = new TextEncoder().encode(JSON.stringify(request)), head = new DataView(new ArrayBuffer(5));
  head.setUint32(1, text.length);
  const response = await fetch(`cairn.v1.MirrorService/${method}`,
    { method: "POST", headers: { "Content-Type": "application/connect+json" }, body: new Blob([head, text]), signal });
  const reader = response.ok ? response.body?.getReader() : undefined;
  for (let bytes = new Uint8Array(), chunk; (chunk = (await reader?.read())?.value);) {
    const rest = bytes;
    bytes = new Uint8Array(rest.length + chunk.length);
    bytes.set(rest);
    bytes.set(chunk, rest.length);
    while (bytes.length >= 5) {
      const end = 5 + new DataView(bytes.buffer, bytes.byteOffset).getUint32(1);
      if (end > bytes.length) break;
      const message = JSON.parse(new TextDecoder().decode(bytes.subarray(5, end)));
      if (bytes[0] && message.error) throw new Error(message.error.message);
      if (bytes[0]) return;
      yield message;
      bytes = bytes.subarray(end);
    }
  }
  throw new Error("the mirror did not answer in full");
}
