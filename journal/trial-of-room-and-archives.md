# A trial of room, archives and receipts

A model tested 1a699ecd, as a tester who wrote none of the code. It read the changes since 17bc9f12, and ran the unchanged programs on three
very busy cores, so it judged no latency.

## Finds

Each showed twice, and passed its control. All are in `lab/cases/placement`.

| Case | What happens | In 17bc9f12 |
|---|---|---|
| [upgrade-stops-service-at-other-firewall](bugs/upgrade-stops-service-at-other-firewall.md) | The rolling upgrade overbooks a link, and stops a service. | No |
| [new-reverse-stops-old-service](bugs/new-reverse-stops-old-service.md) | A small service in the other direction does the same. | No |
| [new-ingress-stops-holder](bugs/new-ingress-stops-holder.md) | A service with a new ingress takes a full link from its holder. | No |
| [cheaper-path-takes-repaired-ones-room](bugs/cheaper-path-takes-repaired-ones-room.md) | A move by choice takes a mended link before the service that overbooks. | Yes |

## What held

Each of these was run once.

- **Touching.** All files of all seven folders were touched twice a second for 30 s under load, and one folder's during a start. No controller stopped.
- **Old copies.** A controller stopped within 3 s of an old copy by `cp -a`, of one by `dd conv=notrunc`, and of eight changed bytes in its snapshot.
- **Archives.** An archive with a filled gap and a recovery went from 17bc9f12 to this commit and back. So did one whose gap this commit had filled. Neither
  lacked a version or a change of the plan, and the view was renamed to sort before its log. A deleted lock was taken again.
- **Outages.** With three controllers of 17bc9f12 and four of this commit, `status` counted two spares. Thirty switches then made 50 changes a second through a crash
  of all, a pause of 12 s that left four, a cut of three for 10 s, and a wiped disk. Each backlog drained within 2 s of the quorum's return, and in the end
  the view lacked no flow and had none extra.
- **Going back and finalizing.** Ten services on full links went through the upgrade, back, and forward again, with two cuts, and the cluster was finalized.
  No state changed in the 5 s after finalizing. Links flapped for want of CPU, so this run proves little else. It gave the lead for the first find.

## Leads

Seen once:

- After all of a running archive's files were deleted, the mirror went on, but did not call its history whole, even after a restart. It logged
  "cannot fill a gap in the archive". This was not tried on 17bc9f12.

Read in the code, and not tried:

- A boot makes any `Returning` service lenient. One that got a new egress or policy while its ingress was off may overbook.
- A reboot clears an ingress's word that it overbooks. If its `Former` path took the same link, `arrival` then dates it from its admission, and another gives way.
- A running service that is given its first bandwidth, and is refused, has no granted rate. A reboot or a new policy would stop it.
- `countRemnants` runs only when somebody asks for room, so a review can take the room of a removed service that still forwards.
- `window.quickest` in the catch-up also learns from short refusals. Beside those every full answer looks queued, so a whole site may catch up slowly over jittery links.
- A mirror that is paused while its lock is deleted, and while a second one runs and ends, takes the lock again and goes on in its old log.

Not tested: catching up over narrow links, half-connected controllers, a full disk, and lines or diverse pairs on full links.
