# During the upgrade, `undrain --duct` refuses to end that duct's own drain

**Found by** a model, as a tester who wrote none of the code. It came with the fix of [undrain-duct-ends-other-drains](undrain-duct-ends-other-drains.md).

**How it showed.** A script ran `drain --duct` and then `undrain --duct`, with no other drain in the cluster. The second exited with 1, said that the drains "may be for other work", and left the links drained.
That happens for any duct that was drained before finalizing and is undrained after it. Before finalizing it happens if another duct lies wholly within this one. The changelog names only a link's own drain as newly refused.
`--force` ends them. If the drain was extended after finalizing, `undrain --duct` exits with 0 and ends only the extension, and says that the links are still drained.

**Cause.** Under rules 4 a drain does not name its duct. `CheckUndrain` guesses by `areOneDuctsAlone`, which takes a covered inner duct for other work. Under rules 5 it does not guess at all, even for drains from before.

**No fix is possible** but to guess. The view of rules 4 is the same whether one crew drained the duct, or two drained the inner duct and the other link until the same time. A wrong guess ends another crew's drain, so the refusal stays. It names `--force`, and the changelog has the step.
The tester's script played the two refusals, and is not kept.
