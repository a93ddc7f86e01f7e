# preview-ignores-report-only

**Found by** the tester of forwarding (a model), by reading, and then on four real bridges with no fault.

**How it showed.** A service crossed the switch `m`, and its only other way was through a switch whose agent only reports. `cairnctl drain m --dry-run` said "services: 1; moved 1, lost 0".
The drain went through without `--force`, and the first switch dropped all of the service's packets. That showed in 3 of 3 runs. With an agent that installs rules on the other way, the service moved.

**Cause.** `comparison.services` in internal/cli/change judges a service by the route between its ends. The controllers also keep a service off every link whose gate is shut, which is so at each
neighbour of such a switch. The preview's `Cabling` does not hold that. The previews of `plan draft`, `check` and `sign`, and the guard of `apply`, use the same comparison.

**Fix.** The preview reads each switch's fence, which is one short range of its flows (`Client.Fences`), and the change's file carries the shut links for the signers. Services are then compared on
the routes that avoid those. The controllers and the client count a fence with the same type, `rule.Fence`. A drain that would leave a service only such routes needs `--force`.

**My first fix fell short.** It took a link that the change itself plans to get its gates. The tester of the new labels (a model) wired a service's only way through a switch that only reports, and the preview said "moved 1, lost 0".
A link with just one such end now counts as shut too (`TestALinkThatIsPlannedToASwitchThatOnlyReportsCarriesNoService`, seen to fail without that). A driver with neither trap nor fence is still found only by its planned neighbours' gates.

**Cost.** Each preview reads one more range for each switch, with a flow for each of its links. I did not time that at full size.
A drain and `plan apply` skip it if the plan is to have no service. `plan draft` cannot, since a change that is drafted `--after` its file takes its cabling, and may add the first service.

**Test.** `TestThePreviewKnowsThatNoServiceCrossesASwitchThatOnlyReports` in lab/ovs.

**Tried since** by the tester of labels (a model): on real bridges the preview had a service move onto two newly planned links to a switch that only reports, and its packets were dropped. After the second fix it counts that service as lost.

**Tried again** by a later tester (a model), on real programs, with switches that have no fence. With no service, a drain's preview and its guard were right. A first service was then applied, and the next preview counted it.
By reading, shut links bear only on services, so skipping them changes no route.
