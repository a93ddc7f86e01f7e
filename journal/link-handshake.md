# The link handshake

A link-up is one statement that both ends sign, with a counter for each port. If two handshakes cross
and the ends number them in different orders, each end's record keeps a different statement, and the
link stays down though both believe that it is up. So there must be one handshake at a time.

## Who starts

| Option | Round trips when the higher end has the news | Needs |
|---|---|---|
| Only the lower end starts; the higher asks it to | 1.5, and the receipt goes to the end that was not told | a third kind of frame; each end must learn who is lower before it may act |
| Either end offers; when offers cross, one stands | 1 | a tie-break that both ends work out alike |

The first was the starting design. I built only the second. An end completes its own offer only while
that offer's counter is still its newest, and accepting the other's raises the counter. So at most one
of two crossing offers becomes a statement, which is the property that the first option was for.

The tie-break is the later cost, then the lower switch. That came from another need: either end may
be told of a cost, so costs need an order anyway. It has a pleasant result. After a repair both ends
see light and both offer, and the end that was told the cost is the one that reports, in one round
trip. With "lower switch wins" alone, it would have had to refuse the old cost and offer again.

The price is one wasted signature for each repair. The winner does not verify the losing offer.

## How the other end learns that the link is certified

- Watching at its three homes doubles the controllers' messages for each link-up.
- The reporter could pass on its receipt, but a certificate and two proofs do not fit in one frame.
- Chosen: it asks one home 250 ms later, for all its unsure ports in one query. Nothing waits for
  this. It matters only when the reporter fails, so a silent home may cost it a turn.

It starts again only after eight newer records lack the statement. An outage yields no newer records,
so it causes no wave of handshakes.

A receipt carries only the switch's own port records, about 35 bytes each on one Merkle path. Proving
the far end too would take about 1.3 KB a link, and the far end answers for its own later "down".

## What went wrong on the way

- A late copy of a finished offer can make the other end sign a second statement that nobody will
  report, and give up its own offer for it. Now an acceptance that answers nothing makes its receiver
  offer again. That in turn let a bad neighbour fill the window with link-ups, so it is paced.
- I first kept the neighbour's cost for ever. A port cabled to another switch then carried the old
  link's cost along, and one offer dated in the far future would have outlived its sender's eviction.
  Now the neighbour's cost ends with the light.
- Offers are ordered only within one boot. Comparing boots looked safer, but a recovery can lower a
  boot number, and the true end would be ignored for good. An old boot's offer leads to a statement
  that the view sets aside, and the rule above mends it.

A switch that is still booting may offer but not countersign: see [boot.md](boot.md).

Keep-alives are not signed. Whoever can forge them on the wire can as well relay true ones and drop
the traffic. Unsigned, they also run before the boot commits, which a restart without loss needs. They do not say who
answers: see [bonds.md](bonds.md).

## Checks

The machine runs on a fake clock against the real view, with loss, copies, reordering, restarts,
outages and two lying homes. `go test ./internal/reporter -run RandomHistories -histories 1500`
passed.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Links

One switch's word is not enough to bring a link up. Both ends must sign the same statement, which names the two ports and the cost, and
the link is up in the view only while that is the newest statement of each. Either end alone can report it down.

The ends agree over the link itself. The end whose port starts to work, or is given a cost, sends a signed *offer*. The other end answers
with the statement and its countersignature, and the first end reports it. That takes one round trip and one report. If offers cross, the
one with the more recent cost stands, and then the one from the switch with the lower number.

When the report is saved, its sender tells the other end. If no such word comes within 2 s, the other end asks a home, and it starts a
new handshake if the statement never appears. The word is not a proof, so that end also asks a home if the driver waits for a
[tag](../docs/reference/driver.md), and checks the port at its next survey.

With no cost at either end, the two sign a statement that names none, and the link has the plan's cost at every version. A
change of that cost needs no report, and the link stays in use.
