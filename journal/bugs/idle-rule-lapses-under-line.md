# idle-rule-lapses-under-line

**Found by** a model, as a tester who wrote none of the code. In 17bc9f12 such a rule never bound a line at all.

**How it showed.** The ingress filter barred some of a port's packets, with `idle_timeout=8`. The port's line sent 50 of them a second. The rule expired all the same, and 20 of 20 then arrived. With an IP service it stayed.

**Cause.** A line's frames match only the rule's copy. The rule itself is idle, and the agent removes the copy when it has expired. A rule that passes packets would lapse in the same way, and stop the line.

**Open.** I would give the copy the idle timeout, and keep it after the rule has expired as idle until it expires too. The cheaper way is to count a filter with such a rule as one that cannot serve that port's lines.

**Test.** The case `leaks/idle-rule-lapses-under-line`.
