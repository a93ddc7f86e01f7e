// The cards over the map: a route and a switch. The address bar holds both, so that they can be shared.

import { button, byId, call, count, element, several, show } from "./dom.js";

const maxSuggestions = 20;

/**
 * Finds the cause at the version that had no route. A packet that is past its waypoint is free of the
 * policies, so they are to blame only if such a packet has a next hop.
 * @param {string} src @param {string} dst @param {string} version
 */
async function whyNoRoute(src, dst, version) {
  const [free, ...ends] = await Promise.all([
    call("NextHop", { version, src, dst, pastWaypoint: true }), ...[src, dst].map((name) => call("Switch", { version, name })),
  ]);
  if (free.hop) return "There is no route that the plan's policies allow: no switch that they require is in reach.";
  const causes = ends.map((/** @type {{switch: SwitchInfo}} */ { switch: { name, revoked, drained, links = [] } }) =>
    revoked ? `${name} is revoked` : drained ? `${name} is drained` : !links.some((l) => l.usable) && `${name} has no usable link`);
  return `There is no route: ${causes.filter(Boolean).join(", and ") || `no path of usable links joins ${src} and ${dst}`}.`;
}

export class Inspector {
  /** Counts the questions, so that a late answer to an old one is dropped. */
  #asked = 0;
  /** Whether the camera should move to the next answer. */
  #travel = true;

  /** @param {import("./map.js").NetworkMap} map */
  constructor(map) {
    this.map = map;
    const [src, dst] = ["src", "dst"].map((id) => /** @type {HTMLInputElement} */ (byId(id)));
    const read = () => {
      src.value = this.#wanted.get("from") ?? "";
      dst.value = this.#wanted.get("to") ?? "";
    };
    read();
    addEventListener("hashchange", () => {
      read();
      this.refresh();
    });
    src.oninput = () => this.#suggest(src.value);
    dst.oninput = () => this.#suggest(dst.value);
    byId("route-form").onsubmit = (event) => {
      event.preventDefault();
      const from = src.value.trim(), to = dst.value.trim();
      this.#travel = true;
      this.want({ from, to, switch: from && to ? "" : from || to });
    };
  }

  get #wanted() {
    return new URLSearchParams(location.hash.slice(1));
  }

  /** Changes what is shown. An empty name shows nothing. @param {Record<string, string>} changes */
  want(changes) {
    const all = Object.entries({ ...Object.fromEntries(this.#wanted), ...changes });
    location.hash = new URLSearchParams(all.filter(([, name]) => name)).toString();
  }

  /** @param {string} typed */
  #suggest(typed) {
    const matches = (this.map.chart?.names ?? []).filter((name) => name.toLowerCase().includes(typed.toLowerCase()));
    show("names", ...matches.slice(0, maxSuggestions).map((name) => element("option", "", name)));
  }

  /** Asks again, at the newest version. */
  async refresh() {
    const { from, to, switch: name } = Object.fromEntries(this.#wanted), asked = ++this.#asked;
    /** @param {string} method @param {object} request */
    const ask = (method, request) => call(method, request).catch((error) => ({ error: error.message }));
    const [routed, found] = await Promise.all([from && to && ask("Route", { src: from, dst: to }), name && ask("Switch", { name })]);
    const why = routed && !routed.route && (routed.error ?? await whyNoRoute(from, to, routed.asOf.version).catch(() => "There is no route."));
    if (asked !== this.#asked) return;
    const { map } = this, path = routed?.route?.path.map((/** @type {string} */ hop) => map.ids.get(hop));
    map.route = path && !path.includes(undefined) ? { path, waypoint: routed.route.waypoint } : undefined;
    map.selected = map.ids.get(name);
    /** @param {string} text */
    const trouble = (text) => [element("p", "toned warn", text)];
    show("route", ...!routed ? [] : routed.route ? this.#route(routed.route) : trouble(why));
    show("switch", ...!found ? [] : found.switch ? this.#switch(found.switch) : trouble(found.error));
    byId("switch").hidden = !found;
    const shown = map.route?.path ?? (map.selected === undefined ? undefined : [map.selected]);
    if (this.#travel && shown) map.fit(shown);
    this.#travel = false;
    map.redraw();
  }

  /** @param {string} name @param {string} className */
  #link(name, className = "") {
    return button(`link ${className}`, name, () => this.want({ switch: name }));
  }

  /** @param {RouteInfo} route */
  #route({ cost = "0", path, waypoint }) {
    const role = waypoint === undefined ? undefined : this.map.chart?.roles[this.map.ids.get(path[waypoint]) ?? -1];
    return [
      element("p", "", element("b", "", `Cost ${count(Number(cost))}`), `, ${several(path.length - 1, "hop")}`,
        waypoint !== undefined && element("span", "toned good", `, through ${role} ${path[waypoint]}`)),
      element("ol", "path dim", ...path.map((name, i) => element("li", "", this.#link(name, i === waypoint ? "toned good" : "")))),
    ];
  }

  /** @param {SwitchInfo} info */
  #switch({ name, role, region, flowCount = 0, links = [], silent, revoked, drained }) {
    const troubles = Object.entries({ silent, revoked, drained }).filter(([, is]) => is);
    const unusableFirst = links.toSorted((a, b) => Number(!!a.usable) - Number(!!b.usable));
    return [
      element("div", "spread", element("h3", "", name), button("link dim", "Close", () => this.want({ switch: "" }))),
      element("p", "dim", `${role} in ${region} · ${several(links.length, "link")} · ${several(flowCount, "flow")} `,
        ...troubles.map(([word]) => element("span", "pill warn", word))),
      element("div", "row", button("", "Route from here", () => this.want({ from: name })), button("", "Route to here", () => this.want({ to: name }))),
      element("ul", "", ...unusableFirst.map((l) => element("li", "",
        element("p", "spread", element("span", "", `port ${l.aPort} to `, this.#link(l.b)), element("span", "dim", l.cost ? `cost ${count(l.cost)}` : "")),
        !l.usable && element("p", `toned ${l.cost ? "warn" : "bad"}`, l.why ?? "")))),
    ];
  }
}
