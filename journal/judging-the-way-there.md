# Ping judges the way there

**The problem.** An IP service goes one way. Its probes were answered over the reverse of its path, which nothing protects or repairs. Three cases showed 100% lost of a service that lost nothing.

| Option | Verdict |
|---|---|
| Lay backups for the way back | Not built. Every service would double its backups for the sake of a probe. |
| Choose the way back better, and read it before each probe | It mends two of the three. With no quorum there is no newer path to read. |
| The egress sends each arrival to the controllers | Not built. It needs a new message, and every controller would keep them. |
| **The egress remembers each arrival for 10 s, and is asked when no answer comes** | Chosen. |

The question is an order like any other, with the probe's digest in it. So controllers of the last release pass it on unchanged, it takes from the same share of probes, and nothing new is stored.
It has a random nonce of its own. Without one, a liar could have had "not arrived" signed while the probe was on its way, and invented a loss.

An egress that cannot be asked, or has the last release's agent, gives `unknown`, where it gave a loss. A line's answer takes the line's own way back, so its loss still counts.

**Cost.** A probe whose answer is lost takes a second, as before, and one more call. **Left.** A dead agent at a waypoint still shows as a loss, and a probe still passes no filter.
