# Pinging a service

A status goes by what the switches report, and once said "carrying" of a black hole. A ping has to use the service's real headers, never reach a customer, and mean something while two controllers lie.

## Telling a probe from a packet

| Option | Verdict |
|---|---|
| A customer-like packet with a special address, trapped at the egress | No. A trap outranks a permit, so losing that flow would deliver probes. And a customer could send one. |
| Another service number in the header | Not the real header. |
| NSH's OAM bit, which every rule demands to be clear | Chosen. One fixed flow takes all probes to the agent. Losing it only loses probes. |

At a waypoint the agent passes the probe on, by the rule that it has reported. Doing that in the bridge would take one more flow for each rule.
Probes skip filters. A firewall that drops them would show as loss, and one that passes them says nothing of the customer's traffic.

## The way back

An IP service has none. A controller that chose the return path could choose a dead one, and so fake a loss. The client therefore reads the reverse of the path from proved adjacencies, and puts it in the order that the first switch signs.
A line answers by its own rules.

## What a liar can do

- The last switch signs the order's digest, but only if the rule that the probe came to delivers at the port and VLAN of the order. That signature rides back in the answer, so only the first switch needs a controller.
- My (a model's) first design had one order for each controller that was tried. A liar could then withhold "lost", and a new probe by the next controller would hide the loss. Now all controllers get the same order. The switch sends one probe for it, and remembers it for longer than a client waits.
- A liar can waste its own 20 probes a second, and nobody else's.

## Other drivers, and the lab

The prober first lay in the Open vSwitch driver. It is now the agent's, and a driver gives two calls: find a rule, and send along a leg. So no driver handles a key or an order.

A simulated switch forwards a probe by its own table, backups and light, over the fibres that carry link frames. It takes its links' numbers from the founding plan, as the checker does.
Reading them from the view would add to the boot of every drill, and so change the figures. The price: after a change of the plan that renumbers a simulated switch's links, probes by the new numbers are lost.

## Not built

- A switch that is served through its neighbours gets no order.
- Probes of full size. The links' own keep-alives already test the MTU.
