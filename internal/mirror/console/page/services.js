// The side panel of services.

import { button, byId, call, count, element, several, show, showRows } from "./dom.js";

const maxListed = 6;
const worstFirst = ["breach", "down", "unknown", "unprotected", "spur"];

/** The last word on each row's service. @type {Map<string, ServiceInfo>} */
const latest = new Map();

/** Says whether the mirror would list one service after another. @param {ServiceInfo | undefined} a @param {ServiceInfo | undefined} b */
const follows = (a, b) => !!a && !!b && (a.state === b.state ? a.name >= b.name : worstFirst.indexOf(a.state) > worstFirst.indexOf(b.state));

/** @param {(name: string) => void} visit shows a switch @param {State | undefined} state */
export async function showServices(visit, state) {
  /** @type {{ status: ServicesInfo, asOf: { stale?: boolean }, unfilteredWaypoints?: string[] }} */
  const { status, asOf, unfilteredWaypoints: unfiltered = [] } = await call("Services", { limit: maxListed });
  const { services = 0, down = 0, unprotected = 0, spurs = 0, breaches = 0, unknown = 0, listed = [], unlisted = 0 } = status;
  byId("services").hidden = !services;
  const [tone, worst] = breaches ? ["bad", `${count(breaches)} in breach of the plan`] : down ? ["bad", `${count(down)} down`]
    : unknown ? ["warn", "Not known until the upgrade is finalized"]
    : unfiltered.length ? ["bad", `No filter at ${several(unfiltered.length, "waypoint")}`] : unprotected ? ["warn", `${count(unprotected)} unprotected`]
    : asOf.stale || !state || state.links.silent.length ? ["", "All were carrying"] : ["good", "All are carrying"];
  show("services-total", count(services));
  show("services-counts", element("p", `figure toned ${tone}`, worst),
    !unknown && element("p", "dim", `${count(status.protected ?? 0)} protected, ${count(spurs)} on spurs, ${count(unprotected)} unprotected, ${count(down)} down.`));
  /** @type {[string, Node[]][]} */
  const rows = listed.map((s) => {
    const title = `${s.from} to ${s.to}: ${s.why}, at ${[s.switch, s.port].filter(Boolean).join(":")}`;
    const name = s.application ? `${s.application}/${s.name}` : s.name;
    latest.set(name, s);
    return [name, [
      Object.assign(button("link line", name, () => visit((latest.get(name) ?? s).switch)), { title }),
      Object.assign(element("span", `toned ${{ spur: "", unprotected: "warn", unknown: "warn" }[s.state] ?? "bad"}`, s.state), { title }),
    ]];
  });
  // The list has the worst. So a row that it lacks has changed, unless it would come after the last.
  const last = listed.at(-1);
  showRows("services-list", rows, (name) => unlisted > 0 && follows(latest.get(name), last));
  show("services-more", unlisted > 0 && `and ${count(unlisted)} more; see cairnctl service status`);
  const shown = new Set([...byId("services-list").querySelectorAll("li")].map((row) => row.dataset.key));
  latest.forEach((_, name) => shown.has(name) || latest.delete(name));
}

export function showServicesLost() {
  show("services-counts", element("p", "figure toned", "Not known"));
  show("services-list");
  show("services-more");
}
