# A manual that can be read through

**The problem.** The docs had grown to 85,000 words in 43 pages, a sentence for each fix. A page mixed the steps that a newcomer needs with timers, formats and reports of runs.
To carry a first packet one had to read several pages, whose examples used different networks. Cut, carrier, hold and seal each had several meanings.

**The choice.** Each fact goes to one of three places, by who needs it.

| Who | Where | Words |
|---|---|--:|
| Everyone who installs, runs or uses Cairn | the manual, written afresh, with one example network from the first CSV file to the first packet | 19,400 |
| Someone with one exact question | tables in `docs/reference`, beside the generated pages | 20,500 |
| Someone who changes a design | a section "As built" at the end of that decision's journal file | |

Shortening the old pages in place was not tried. They were already compressed, which is what made them hard to read, so the only room lay in saying fewer things.
The timers went to the journal and not to package comments, since a second copy beside the constants would soon be wrong, while a journal's section names its commit.

**Words.** The first draft said "permit rule" throughout. But the output, a metric and the Go API all say "gate", so a reader would have needed both words. The manual keeps
each word that a command prints, with one meaning, and uses the field's word for the rest: proposal, prepare certificate, timeout vote, membership, primary and resync.

**How it was checked.** A script followed the pages with nine controllers and four real bridges in one network namespace: founding, services by operators and by an application,
TCP between two hosts, the loss of a site, a replacement, the loss of a fourth controller, and a recovery. It used neither systemd nor the installed package. It confirmed that
nine controllers need four survivors for a recovery with no loss, which no page had said. It also showed that a switch's new key must be made in another folder.
`TestEveryLinkResolves` keeps the links and anchors whole.
