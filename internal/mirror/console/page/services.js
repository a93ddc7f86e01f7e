// The side panel of services.

import { button, byId, call, count, element, show, showRows } from "./dom.js";

const maxListed = 6;

/** @param {(name: string) => void} visit shows a switch */
export async function showServices(visit) {
  /** @type {{ status: ServicesInfo, asOf: { stale?: boolean } }} */
  const { status, asOf } = await call("Services", { limit: maxListed });
  const { services = 0, down = 0, unprotected = 0, spurs = 0, breaches = 0, listed = [], unlisted = 0 } = status;
  byId("services").hidden = !services;
  const [tone, worst] = breaches ? ["bad", `${count(breaches)} in breach of a policy`] : down ? ["bad", `${count(down)} down`]
    : unprotected ? ["warn", `${count(unprotected)} unprotected`] : asOf.stale ? ["", "All were carrying"] : ["good", "All are carrying"];
  show("services-total", count(services));
  show("services-counts", element("p", `figure toned ${tone}`, worst),
    element("p", "dim", `${count(status.protected ?? 0)} protected, ${count(spurs)} on spurs, ${count(unprotected)} unprotected, ${count(down)} down.`));
  /** @type {[string, Node[]][]} */
  const rows = listed.map((s) => {
    const title = `${s.from} to ${s.to}: ${s.why}, at ${[s.switch, s.port].filter(Boolean).join(":")}`;
    return [`${s.name} ${s.switch}`, [
      Object.assign(button("link line", s.name, () => visit(s.switch)), { title }),
      Object.assign(element("span", `toned ${{ spur: "", unprotected: "warn" }[s.state] ?? "bad"}`, s.state), { title }),
    ]];
  });
  if (unlisted) rows.push(["", [element("span", "dim", `and ${count(unlisted)} more; see cairnctl service status`)]]);
  showRows("services-list", rows, () => unlisted > 0);
}

export function showServicesLost() {
  show("services-counts", element("p", "figure toned", "Not known"));
  show("services-list");
}
