# one-liar-stops-all-relaying

**Found by** a tester (a model), on the fake clock.

**How it showed.** One switch sent costly polls through its 30 neighbours. Of 280 polls that a carrier elsewhere brought to the same controller, none was answered.

**Cause.** A carrier may use an eighth of what a controller spends on polls, and honest carriers hand on whatever they are given. So eight neighbours spend it all, and the quickest asker gets what comes back.

**Fix.** Once half is spent, a poll costs its carrier up to 64 times its work, the more the less is left. A limit for each signer was not tried, since a replay would spend the victim's.

| Honest polls answered in 30 s, of 280, with carriers that flood | 30 | 100 | 200 |
|---|--:|--:|--:|
| Before | 0 | | |
| A price of up to 32 | 264 | 177 | 53 |
| Up to 64, as chosen, or 128 | 280 | 238 | 176 |
| Up to 128, with no debt over 8 s | 231 | | |

The cost is that a carrier whose large answer meets a spent allowance waits long at that home: 4 s for a page of a survey, and a minute at worst. It has two other homes.

**Test.** `TestLiarThatFloodsThroughEveryNeighbourSpoilsNoOtherCarrier` in internal/controller/poll.

**With no sessions.** The test is `TestLiarThatFloodsThroughEveryNeighbourSpoilsNoOther` in internal/controller/delivery.
