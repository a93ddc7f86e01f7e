package replica

import "testing"

func TestAStartThatVotesBeforeItsMeetingsGivesNoFreshAnswerMeanwhile(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 4, 2, false)
	c.startAll()
	c.wantAll(Voting)
	m := c.member(4)
	m.meets = true
	c.start(4)
	c.await("c4 is fresh", func() bool { return m.now.Before(m.last.FreshUntil) })
	if m.awake < m.limits.Promise {
		t.Errorf("it was fresh after %v, and has met nobody", m.awake)
	}
}
