// The cards over the map: a route or a service, and a switch. The address bar holds them, so that they can be shared.

import { NotFound, button, byId, call, count, element, several, show, showRows } from "./dom.js";
import { compareHistory, showHistory } from "./history.js";
import { matching } from "./search.js";
import { asking, describeService, nameOf } from "./services.js";

/** @typedef {"route" | "service" | "switch"} Card */

const maxSuggestions = 20;
const noRoute = "There is no route";
/** A card is asked for twice a second. Its answer is out of date after this many milliseconds, whichever call is slow. */
const cardLife = 1500;

/** As on the map, a switch is dead if it has planned links, and all of those are down. @param {SwitchInfo} info */
function isDead({ links = [] }) {
  const planned = links.filter((l) => l.floor);
  return planned.length > 0 && !planned.some((l) => l.up);
}

/** Returns the places in a route's path of the switches that its policy requires. @param {RouteInfo} route */
const waypointsOf = ({ waypoint, furtherWaypoints = [] }) => waypoint === undefined ? [] : [waypoint, ...furtherWaypoints];

/** Says what keeps all routes from a switch, if anything does. @param {SwitchInfo} info */
function whyCutOff(info) {
  const { name, revoked, drained, links = [] } = info, dead = isDead(info);
  if (revoked || drained) return `${name} is ${revoked ? "revoked" : "drained"}${dead ? " and dead" : ""}`;
  return !links.some((l) => l.usable) && `${name} has no usable link${dead ? ", as it is dead" : ""}`;
}

/**
 * Finds the cause at the version that had no route. A packet that is past its waypoint is free of the
 * policies, so they are to blame only if such a packet has a next hop.
 * @param {string} src @param {string} dst @param {string} version
 */
async function whyNoRoute(src, dst, version) {
  const [{ policies = [] }, free, ...ends] = await Promise.all([
    call("Policies", { version }),
    call("NextHop", { version, src, dst, pastWaypoint: true }), ...[src, dst].map((name) => call("Switch", { version, name })),
  ]);
  const [from, to] = ends.map((end) => end.switch.region);
  const roles = policies.find((/** @type {PolicyInfo} */ p) => p.fromRegion === from && p.toRegion === to)?.viaRole;
  if (free.hop && roles) return `${noRoute} that the plan's policies allow: no usable path passes through a ${roles.replaceAll(";", ", then a ")}.`;
  const causes = ends.map((end) => whyCutOff(end.switch));
  return `${noRoute}: ${causes.filter(Boolean).join(", and ") || `no path of usable links joins ${src} and ${dst}`}.`;
}

export class Inspector {
  /** Counts the questions, so that a late answer to an old one is dropped. */
  #asked = 0;
  /** Where the camera goes once the cards have their size: to some switches, or if true to what they show. @type {number[] | boolean} */
  #travel = true;
  /** The address that the page gave itself last. Any other comes from Back, Forward or a person, and moves the camera. */
  #own = "";
  /** The question that each card has an answer to, if it has one. @type {Partial<Record<Card, string>>} */
  #answered = {};
  /** Each card's timer for cardLife. @type {Partial<Record<Card, number>>} */
  #expiry = {};
  #boxes = ["src", "dst"].map((id) => /** @type {HTMLInputElement} */ (byId(id)));
  /** The newest state that goes with the map's chart. @type {State | undefined} */
  state;

  /** @param {import("./map.js").NetworkMap} map */
  constructor(map) {
    this.map = map;
    const [src, dst] = this.#boxes;
    // What someone has half typed stays, unless the address names another switch for that box.
    const read = () => {
      for (const [box, part] of /** @type {const} */ ([[src, "from"], [dst, "to"]])) {
        const name = this.#wanted.get(part) ?? "";
        if (box.dataset.wanted !== name) box.value = box.dataset.wanted = name;
      }
    };
    read();
    addEventListener("hashchange", () => {
      if (location.href !== this.#own) [this.#travel, this.#own] = [true, ""];
      read();
      this.refresh();
    });
    byId("service-close").onclick = () => this.want({ service: "" });
    for (const [id, minutes] of /** @type {const} */ ([["history-minutes", 10], ["history-hour", 60]])) {
      byId(id).onclick = () => showHistory(this.#wanted.get("service") ?? "", minutes, this.state?.now);
    }
    byId("switch-close").onclick = () => this.want({ switch: "" });
    for (const [id, box] of /** @type {const} */ ([["route-from", src], ["route-to", dst]])) {
      byId(id).onclick = () => {
        box.value = this.#wanted.get("switch") ?? "";
        this.want({ ...this.#typed, service: "" });
      };
      box.oninput = () => {
        this.#suggest(box.value);
        this.refresh();
      };
    }
    byId("route-form").onsubmit = (event) => {
      event.preventDefault();
      const { from, to } = this.#typed;
      this.#travel = true;
      this.want({ from, to, service: "", switch: from && to ? "" : from || to });
    };
  }

  get #wanted() {
    return new URLSearchParams(location.hash.slice(1));
  }

  get #typed() {
    const [from, to] = this.#boxes.map((box) => box.value.trim());
    return { from, to };
  }

  /** Changes what is shown. An empty name shows nothing. @param {Record<string, string>} changes */
  want(changes) {
    const all = Object.entries({ ...Object.fromEntries(this.#wanted), ...changes });
    location.hash = new URLSearchParams(all.filter(([, name]) => name)).toString();
    this.#own = location.href;
  }

  /** Opens a switch's card, and moves the camera to some switches. @param {number[]} ids */
  visit(...ids) {
    this.want({ switch: this.map.chart?.names[ids[0]] ?? "" });
    this.#travel = ids;
    this.refresh();
  }

  /** Opens a service's card alone, and moves the camera to its path. @param {string} service */
  visitService(service) {
    this.want({ service, from: "", to: "", switch: "" });
    this.#travel = true;
    this.refresh();
  }

  /** Opens the card of a service that may be gone, with the history of its last hour. @param {string} service */
  visitPast(service) {
    this.visitService(service);
    showHistory(service, 60, this.state?.now);
  }

  /** @param {string} typed */
  #suggest(typed) {
    const { chart } = this.map;
    if (chart) show("names", ...matching(chart, typed).slice(0, maxSuggestions).map((id) => element("option", "", chart.names[id])));
  }

  /** Asks again, at the newest version. A card shows an answer only to its present question, and marks one that it could not renew. */
  async refresh() {
    const { map } = this, { from = "", to = "", service, switch: name } = Object.fromEntries(this.#wanted), asked = ++this.#asked;
    const { chart } = map, { state } = this, typed = this.#typed, edited = typed.from !== from.trim() || typed.to !== to.trim();
    if (!chart || !state) return;
    const wanted = { route: from && to && !edited && !service ? [from, to] : [], switch: name ? [name] : [] };
    /** @param {string[]} names */
    const question = (names) => JSON.stringify([state.cluster, chart.id, names]);
    const questions = { route: question(wanted.route), service: question([service]), switch: question(wanted.switch) };
    /** @param {string[]} names */
    const askable = (names) => names.length > 0 && names.every((name) => map.ids.has(name));
    /** @param {string[]} names */
    const trouble = (names) => {
      const unknown = names.find((name) => !map.ids.has(name));
      return unknown ? `No switch is named ${unknown}.` : "Waiting for the mirror.";
    };
    if (this.#answered.route !== questions.route) {
      map.route = undefined;
      this.#date("route", undefined);
      show("route", wanted.route.length > 0 && element("p", "toned warn", trouble(wanted.route)));
    }
    if (this.#answered.service !== questions.service) {
      map.service = undefined;
      this.#date("service", undefined);
      byId("service").hidden = !service;
      if (byId("service-name").textContent !== (service ?? "")) showHistory();
      show("service-name", service ?? "");
      show("service-facts", element("p", "dim", trouble([])));
    }
    if (this.#answered.switch !== questions.switch) {
      this.#date("switch", undefined);
      this.#open(name, trouble(wanted.switch));
    }
    map.selected = map.ids.get(name);
    map.redraw();

    const current = () => asked === this.#asked && chart === map.chart;
    /** @param {Card} card @param {unknown} answer */
    const date = (card, answer) => this.#date(card, answer ? questions[card] : this.#answered[card], !answer);
    const renewRoute = async () => {
      const routed = askable(wanted.route) && await call("Route", { src: from, dst: to }).catch(() => false);
      if (!current()) return;
      const path = routed?.route?.path.map((/** @type {string} */ hop) => map.ids.get(hop));
      map.route = path && !path.includes(undefined) ? { path, waypoints: waypointsOf(routed.route) } : undefined;
      map.redraw();
      date("route", routed);
      if (!routed) return;
      if (routed.route) return show("route", ...this.#route(routed.route));
      // The old route goes at once. The reason follows, and replaces only another reason.
      if (!byId("route").innerText.startsWith(noRoute)) show("route", element("p", "toned warn", `${noRoute}.`));
      const why = await whyNoRoute(from, to, routed.asOf.version).catch(() => `${noRoute}.`);
      if (current()) show("route", element("p", "toned warn", why));
    };
    const renewSwitch = async () => {
      const found = askable(wanted.switch) && await call("Switch", { name }).catch(() => false);
      if (!current()) return;
      if (found) this.#switch(found.switch, found.faults ?? []);
      date("switch", found);
    };
    const renewService = async () => {
      const found = service && await call("Services", asking(service)).catch((error) => error instanceof NotFound && {});
      if (!current()) return;
      /** @type {ServiceInfo | undefined} */
      const s = found?.status?.listed?.find((/** @type {ServiceInfo} */ one) => nameOf(one) === service);
      /** @param {(string | undefined)[]} names */
      const ids = (names) => names.flatMap((name) => map.ids.get(name ?? "") ?? []);
      map.service = s && { path: ids(s.path ?? []), marks: ids([s.from, s.to, s.switch]), sound: !["down", "breach", "unknown"].includes(s.state) };
      if (found) show("service-facts", ...s ? describeService(s, (name) => this.#link(name)) : [element("p", "toned warn", "No service has this name now.")]);
      if (found) compareHistory(s);
      date("service", found);
    };
    await Promise.all([renewRoute(), renewService(), renewSwitch()]);
    if (!current()) return;
    const shown = map.route?.path ?? (map.service && [...map.service.path, ...map.service.marks]) ?? (map.selected === undefined ? undefined : [map.selected]);
    if (Array.isArray(this.#travel)) map.fit(this.#travel);
    else if (this.#travel && (shown?.length || !location.hash)) map.fit(shown);
    this.#travel = false;
    map.redraw();
  }

  /**
   * Notes which question a card answers, and shows whether that answer is out of date.
   * @param {Card} card @param {string | undefined} question
   */
  #date(card, question, failed = false) {
    this.#answered[card] = question;
    clearTimeout(this.#expiry[card]);
    if (question && !failed) this.#expiry[card] = setTimeout(() => this.#date(card, question, true), cardLife);
    byId(`${card}-old`).hidden = !byId(card).classList.toggle("old", failed && !!question);
  }

  /** @param {string} name @param {string} className */
  #link(name, className = "") {
    return button(`link ${className}`, name, () => this.want({ switch: name }));
  }

  /** @param {RouteInfo} route */
  #route(route) {
    const { cost = "0", path, unvouched = [] } = route, waypoints = waypointsOf(route);
    if (path.length === 1) return [element("p", "", `${path[0]} is both ends, so no link is crossed.`)];
    const unfiltered = waypoints.map((i) => path[i]).filter((name) => this.state?.unfiltered.includes(name));
    const tone = `toned ${unfiltered.length ? "bad" : "good"}`;
    const stops = waypoints.map((i) => `${this.map.chart?.roles[this.map.ids.get(path[i]) ?? -1]} ${path[i]}`);
    return [
      element("p", "", element("b", "", `Cost ${count(Number(cost))}`), `, ${several(path.length - 1, "hop")}`,
        waypoints.length > 0 && element("span", tone, `, through ${stops.join(", then ")}`)),
      unfiltered.length > 0 && element("p", tone, `No filter at ${unfiltered.join(", ")}, so services' packets are dropped there.`),
      unvouched.length > 0 && element("p", "toned warn",
        `Unvouched: ${unvouched.map((i) => `${path[i]} to ${path[i + 1]}`).join(", ")}. Both ends are silent, so it may be cut, but there is no other way.`),
      element("ol", "path dim", ...path.map((name, i) => element("li", "", this.#link(name, waypoints.includes(i) ? tone : "")))),
    ];
  }

  /** Empties the switch's card for another switch, or for none. @param {string | undefined} name @param {string} note */
  #open(name, note) {
    byId("switch").hidden = !name;
    show("switch-name", name ?? "");
    show("switch-facts", note);
    for (const part of ["troubles", "links", "reasons"]) show(`switch-${part}`);
  }

  /** Its links are one line each, in the order of their ports, so that none moves when another fails. @param {SwitchInfo} info @param {FaultInfo[]} faults */
  #switch(info, faults) {
    const { name, role, region, flowCount = 0, links = [], silent, contested, revoked, drained, flowsFull, restored } = info, dead = isDead(info), id = this.map.ids.get(name);
    const drainedPorts = this.state?.links.drainedDown.flatMap((l) => l.a === id ? [l.aPort] : l.b === id ? [l.bPort] : []) ?? [];
    const byPort = links.toSorted((a, b) => a.aPort.localeCompare(b.aPort, "en", { numeric: true }));
    const unusable = byPort.filter((l) => !l.usable);
    /** @param {LinkInfo} l */
    const tone = (l) => l.usable && !l.unvouched && !l.unsteadyUntil ? "dim" : `toned ${l.up ? "warn" : "bad"}`;
    /** @param {LinkInfo} l */
    const state = (l) => l.usable ? `${l.unvouched ? "unvouched, " : ""}${l.unsteadyUntil ? "unsteady, " : ""}cost ${count(l.cost ?? 0)}`
      : l.quarantined ? "quarantined" : l.up ? "not in use" : drainedPorts.includes(l.aPort) ? "drained, down" : "down";
    show("switch-facts", `${role} in ${region} · ${count(links.length - unusable.length)}/${several(links.length, "link")} usable · ${several(flowCount, "flow")}`);
    const troubles = { dead, silent, contested, revoked, drained, "no filter": this.state?.unfiltered.includes(name), "flows full": flowsFull, "not surveyed": restored };
    show("switch-troubles", element("b", "toned warn", Object.entries(troubles).filter(([, is]) => is).map(([word]) => word).join(", ")));
    showRows("switch-links", byPort.map((l) => [JSON.stringify([l.aPort, l.b, l.bPort]),
      [element("span", "line", `port ${l.aPort} to `, this.#link(l.b)), element("span", tone(l), state(l))]]));
    show("switch-reasons", ...faults.map(({ port, why }) => element("li", "dim", element("b", "toned bad", port ? `port ${port} ` : "fault "), why)),
      ...unusable.map((l) => element("li", "dim", element("b", tone(l), `port ${l.aPort} `), l.why ?? "")));
  }
}
