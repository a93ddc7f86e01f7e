// The side panel of services, and the parts of one service's card.

import { button, byId, call, count, element, several, show, showRows } from "./dom.js";

const maxListed = 100;
const maxLinks = 3;
const worstFirst = ["breach", "down", "unknown", "unprotected", "spur"];

/** The last word on each row's service. @type {Map<string, ServiceInfo>} */
const latest = new Map();

/** Says whether the mirror would list one service after another. @param {ServiceInfo | undefined} a @param {ServiceInfo | undefined} b */
const follows = (a, b) => !!a && !!b && (a.state === b.state ? a.name >= b.name : worstFirst.indexOf(a.state) > worstFirst.indexOf(b.state));

/** @param {ServiceInfo} s */
export const nameOf = (s) => s.application ? `${s.application}/${s.name}` : s.name;

/** Returns what a request names a service by. @param {string} name */
export function asking(name) {
  const slash = name.indexOf("/");
  return { application: name.slice(0, Math.max(slash, 0)), name: name.slice(slash + 1) };
}

/** @param {string} state */
export const stateOf = (state) =>
  element("span", `toned ${{ protected: "good", spur: "", absent: "", unprotected: "warn", unknown: "warn" }[state] ?? "bad"}`, state);

/** @param {(name: string) => void} visit shows a service @param {State | undefined} state */
export async function showServices(visit, state) {
  /** @type {{ status: ServicesInfo, asOf: { stale?: boolean }, unfilteredWaypoints?: string[] }} */
  const { status, asOf, unfilteredWaypoints: unfiltered = [] } = await call("Services", { limit: maxListed, links: maxLinks });
  const { services = 0, down = 0, unprotected = 0, spurs = 0, breaches = 0, unknown = 0, listed = [], unlisted = 0, fullest = [] } = status;
  byId("services").hidden = !services;
  const unfinalized = listed.at(-1)?.reason === "not_finalized";
  const [tone, worst] = breaches ? ["bad", `${count(breaches)} in breach of the plan`] : down ? ["bad", `${count(down)} down`]
    : unfinalized ? ["warn", "Not known until the upgrade is finalized"] : unknown ? ["warn", `${count(unknown)} not known`]
    : unfiltered.length ? ["bad", `No filter at ${several(unfiltered.length, "waypoint")}`] : unprotected ? ["warn", `${count(unprotected)} unprotected`]
    : asOf.stale || !state || state.links.silent.length ? ["", "All were carrying"] : ["good", "All are carrying"];
  show("services-total", count(services));
  show("services-counts", element("p", `figure toned ${tone}`, worst),
    !unfinalized && element("p", "dim", `${count(status.protected ?? 0)} protected, ${count(spurs)} on spurs, ${count(unprotected)} unprotected, ${count(down)} down${unknown ? `, ${count(unknown)} unknown` : ""}.`),
    ...fullest.map((l) => element("p", l.overbooked ? "toned bad" : "dim",
      `${l.from}:${l.fromPort} to ${l.to} is ${Math.round(100 * Number(l.reserved) / Number(l.capacity))}% reserved${l.overbooked ? ", and overbooked" : ""}.`)));
  /** @type {[string, Node[]][]} */
  const rows = listed.map((s) => {
    const name = nameOf(s);
    latest.set(name, s);
    return [name, [button("link line", name, () => visit(name)), stateOf(s.state)]];
  });
  // The list has the worst. So a row that it lacks has changed, unless it would come after the last.
  const last = listed.at(-1);
  showRows("services-list", rows, (name) => unlisted > 0 && follows(latest.get(name), last));
  show("services-more", unlisted > 0 && `and ${count(unlisted)} more; search for one by its name or prefix`);
  const shown = new Set([...byId("services-list").querySelectorAll("li")].map((row) => row.dataset.key));
  latest.forEach((_, name) => shown.has(name) || latest.delete(name));
}

export function showServicesLost() {
  show("services-counts", element("p", "figure toned", "Not known"));
  show("services-list");
  show("services-more");
}

/** @param {ServiceInfo} s @param {(name: string) => Node} link leads to a switch */
export function describeService(s, link) {
  /** @param {string} sw @param {string | undefined} port @param {number} [vlan] */
  const place = (sw, port, vlan) => element("span", "", link(sw), !!port && `:${port}`, !!vlan && `@${vlan}`);
  const bandwidth = s.bandwidth ? ` · ${(Number(s.bandwidth) / 1e6).toLocaleString("en-US", { maximumFractionDigits: 6, useGrouping: false })} Mbit/s` : "";
  return [
    element("p", "dim", `${s.prefix}${bandwidth} · owned by ${s.application ?? "the operators"}`),
    element("p", "", "From ", place(s.from, s.fromPort, s.fromVlan), " to ", place(s.to, s.toPort, s.toVlan)),
    s.path ? element("ol", "path dim", ...s.path.map((name) => element("li", "", link(name)))) : element("p", "dim", "No path is known to deliver its packets."),
    element("p", "", element("b", "", stateOf(s.state)), !!s.switch && element("span", "", " at ", place(s.switch, s.port)), !!s.why && `: ${s.why}`),
  ];
}
