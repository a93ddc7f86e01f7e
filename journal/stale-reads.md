# Stale reads: the best version that can be proved

## The problem

One rule chose the version of every read: the third highest that a poll showed. That is right for a fresh read, which needs an honest controller's
word that nothing newer is saved. A stale read needs no such word. With three replies the rule gave the lowest, the age came from another reply, and a route
needed three signers whatever was in reach.

## The choice

A stale read treats a claim as a hint and a certificate as proof. It tries the claimed versions from the highest down. The claimants must show the certificate first, within a second, so that
nobody waits for a version that was made up. Where too few can sign a route, the client computes it from proved facts.

The tag is made in one function, from the answer that was verified. The age is the time since the version's block, by the reader's clock. The least age that
its holders report is a lower bound, for a reader whose clock is behind. A liar that alone holds the version can make it seem older, and none can make it seem younger.

## What was weighed

- **Certificates in every poll.** That saves a round trip when stale, and costs every fresh poll their bytes and a place in the mirrors' ration.
- **Routes at the highest version that three can sign.** It is cheap, but a route would be older than the link read just before it.
- **Computing routes whenever agreement fails.** In an overload every client would then fetch the whole network from controllers that are already behind. With five
  holders in reach, three are honest, so the client does not.
- **A reader that reaches two controllers of a working cluster** sees a new version at each read. A fetched network therefore serves for as long again as it took to
  fetch, which is under a second on the reference network. Such a route may be that much older than the best in reach.

## What is left

A liar that holds a real certificate which no honest controller in reach has can serve one read and then stop. That client then fails until an honest one has the version, since
it never goes back. Giving the best version and never going back allow no other outcome.

## Checked

A drill of the preset `demo` with copies, a mirror, round trips of 10 to 25 ms and the lies `stale-read` and `bad-route` cut off one site for 4 s, and later killed two controllers and paused two for 6 s more.
No route read failed, and the checker found no violation. That is one run.
