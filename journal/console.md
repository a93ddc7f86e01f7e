# The console's map

**The problem.** 12,000 switches and 180,000 links must pan and zoom smoothly, with no build step, no library from elsewhere,
and perhaps no graphics card, as on a remote desktop.

| Option | Verdict |
|---|---|
| SVG, or canvas strokes in each frame | Not built: the work in each frame would grow with the network. |
| WebGL | Not built: it depends on the graphics card. |
| A worker paints one image, and the page moves the newest image | Built. |

The worker adds lines into a buffer of densities and maps those to colours, so a bundle is brighter than one link, and a cut
in it still shows. Only one image is on order at a time. The route, quarantined links and names are drawn over it in each frame.

In headless Chromium with no graphics card, at 1440 by 860, zooming for 300 frames on the full network, on a busy machine:

| | First picture | Frame time: median, p99, worst | New images a second |
|---|---|---|---|
| With coordinates, in a storm, 2 runs | 0.6 to 0.8 s | 16.6, 25, 42 ms | 11 to 12 |
| Without coordinates, no cluster | 1.0 s, after 1.3 s for the layout | 16.7, 21, 23 ms | 10 |

## Where switches go

I first drew true coordinates, and parted only switches at the very same place. The first picture showed why that is wrong: each
site was one dot, and of 11 links that were down nearly all were hidden inside the dots. Now each switch takes the nearest free
cell of a honeycomb, so a site is a disc. The price is that places are approximate.

Without coordinates, the layout keeps distances in hops to 50 or so pivots, by stochastic gradient descent. The 12 regions of the
reference network come out as lobes, some of which overlap. A small network makes every switch a pivot.

## Latency

A block's time against the mirror's clock would have needed no help from the controllers, but it mixes in clock error and the
mirror's own lag. So each controller's status carries its commit histogram, and the console shows the median controller's
quantiles, which two liars cannot choose. The buckets are coarse: a p99 between 300 and 500 ms is an interpolation.

## Holding still in a storm

Someone who tried the console in a storm lost 19 of 35 clicks on a switch's card, or opened another switch. There were three causes. The card
was rebuilt whenever anything in it changed, and a click is lost if its button is replaced between press and release. Its rows were sorted with the
unusable first and grew by a reason, so they moved. And the route's card above it changed height, as the banner did above that.

We thought of freezing a card while it is pointed at, and did not build that: the pointer rests on a card just after it is opened, so it would show old
facts exactly when they are read. Instead the facts stay live and the geometry is fixed. Rows are one line each, keyed, in the order of their ports; the reasons come
last, where they push nothing; the route's box has one height; the banner lies over the map; the lists have a strip of their own. Only a list that is ordered by
time has to move, and it keeps its order while pointed at. In the reference storm, with 400 ms to aim and 150 ms between press and release, 35 of 35
clicks opened the right switch (one run).

A wrong guess: a held row was struck out once the mirror no longer listed it. On the reference network the newest 100 are replaced within a second, so every row was
struck out, whether or not its link was still down. The page now asks the bitmap of all down links.

The banner appears at once and leaves after 5 s of calm. Delaying its arrival would also stop the flicker, but would show stale data as fresh. Its reason was
sometimes empty because freshness lapses by the clock, while the reason was written only at the follower's next turn. The console now derives the reason from the
statuses that it is showing, which also keeps dialling errors off the page.

## Drawing what is down

Down links were red ink in the density image. The layout puts switches on a grid, so a straight line often crosses others exactly, and a healthy firewall looked cut.
They are now arcs with rings at their ends. Each takes the first of eight bends that passes 14 pixels clear of other switches, while links times visible switches
is at most 200,000. Their share of the blue ink is taken away.

Rings at every end failed on the whole reference network: 2,926 down links, under 2% of all, painted most sites solid red and hid the one dead switch. Rings now wait
until at most 600 are in view.

Listing the newest first needs the ports' records of every down link, where the map needed only the table of costs. With about 2,000 down the state takes 10 to 17 ms
and 74 KB (curl, on a loaded machine), so it is not cached.

## Silent switches and drains in `status`

Proving which switches are silent takes the whole plan and 12,000 records, which is too much for the command that is run first in an outage. So each controller
names its first 100, and a name counts once f+1 give it. Drains are proved, but their switches' names need the plan, so it is fetched only if the plan's head has
a drain in force. On the reference network in a storm `status` took 0.04 s without a drain, and 0.34 s with one (one run each).

## As built

These are the details and figures of the design as it stood at 47547c68.

### Changing the page

The page is plain HTML, CSS and JavaScript in `internal/mirror/console/page`. It is built into the program, and loads nothing from elsewhere. `.ci/run types`
type-checks it, and `go test ./internal/mirror` drives it in Chromium. Without that it skips those tests, but `.ci/run` fails.

## Services

A search for a service gave "No switch matches", and people read the route between its ends as its path. The search now also asks the census, since the page cannot hold 100,000 names.
With that many it took 0.03 to 0.05 s for a name or an address, and 0.13 s for a letter that all of them have (0.44 s the first time), on a busy machine. One search is under way at a time.
A service's card takes the route's place on the map, so the two are never drawn together. Its history is a [replay](service-history.md), so it is fetched only by a button, and given up when the card closes.

A list that was pointed at filled with repaired rows. Dropping them would move the row under the pointer, which was the first complaint. So after 5 s the list's last row takes a struck row's place, and no other moves.

In a window under 1,000 pixels wide the cards lay over the whole map, and now come below it. In a low one the page scrolls, where the switch's card used to shrink to its title.

## Details at 0dd39ee7

### The panels

| Part | Shows |
|---|---|
| Warnings | The lines in capitals of `cairnctl status`, if there are any. |
| Controllers | How many more may fail, each one's own account, and the leader that f+1 of them agree on. A controller is *well* if it is fresh, is not convicted, and its peers get its votes. Point at its name to see its release. The margin is *not known* if the controllers that do not answer the mirror could make up a quorum with those that are well. |
| Services | Their counts, and the worst 100. They only *were* carrying while the view is stale or a switch is silent. The part is hidden if the plan has none. |
| Drains | Those in force, with their ends and reasons. |
| Commit latency | The time from a report's arrival at a controller until it is final there, over the last 5 s, or since the console was opened. It is the median controller's figure, interpolated from its histogram. It is *not known* until f+1 controllers have answered twice. The plot fills while a console is open. |
| Accusations | Each conviction, and its proof as a file for `cairnctl verify`. |
| Lists under the map | Up to 100 links that are down or quarantined, and dead or silent switches. While you point at a list its rows keep their places, and one that has ceased to be true is struck out for 5 s. |
