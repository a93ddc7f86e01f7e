# Counters and alarms

A carrier bills by counters, and is paged by alarms. Cairn had no counter, no alert that named a link, and paged whenever a customer switched off a router.

## Counters

They stay out of the log: 200,000 services every 15 s would be more than half of the national storm. Each agent serves its own, and reads the bridge only when it is scraped.

- **One request for each service's cookie,** and no listing of a table. Open vSwitch does nothing else while it answers a request, and in user space that thread also forwards. With 5,000 services at one ingress a scrape took 255 to 319 ms and had 1.6 MB. A host's pings every 2 ms lost nothing meanwhile. Their worst round trips were 11.9, 10.6 and 5.6 ms, against 5.7, 6.0 and 7.9 ms with no scrape, in turn on a busy machine.
- **Drops have no flow,** since every flow is a permit. A rule's drops are what its first flow took and its last did not. The two counts are not of one moment, so their plain difference would climb with the traffic. It is taken against the reading before, and so lags by one scrape.
- **Totals are kept by the agent.** A new waypoint gives the egress a new rule, and a sum over rules would fall when the old one goes. [They now outlast the agent](counting-each-packet-once.md).
- **A series has no name of a service,** as a switch knows none. Putting it in each rule would add to every report.

Not counted: frames that no service takes, and packets lost in transit for want of a backup. The second shows as the difference between the two ends. A Linux router, and a bridge with no adopted port, serve nothing.

## A link that is down

The controllers export it, and not the agents, since a dead switch exports nothing. They name the first 100 by number, so that they agree, and a second alert says when there are more.

## A customer's dark port

The status already had the reason `port_down`, and two things kept it from meaning "not our fault":

- A dark first port was blamed first, and hid any cut behind it. It is now blamed last.
- An agent whose Open vSwitch has died reports all its tenants' ports dark. For a service within one switch nothing else shows that. It now reports the port with no name dark too, and that counts as the network's fault.

Such a service is still `down` in a status. In the metric it has a state of its own, so the alert's rule did not change.
A tenant's port whose own flows the bridge refuses [was reported only as dark](bugs/refused-port-pages-nobody.md).
