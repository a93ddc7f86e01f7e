# One package says which paths a service may take

## The problem

Ten pieces of code said which path a service may take, and three read its constraints. Model testers showed with real packets that a restart, a bypass, a preview and a drain's guard each ignored them.
Services with constraints also had a repair loop of their own, which lacked most of what earlier fixes had given the first.

## What was built

`internal/state/lawful` judges a link or a path, and finds a service's route or a pair's. The controllers add only preferences: they keep off deaf switches and unsteady links where they can.
Constrained services keep their own lists and budget, since an owner can make their searches long, but each visit is the same `mend` as any other service's.

## Stopping a path that breaks a constraint

It used to be moved, new path first, and stopped only if it had no route. With a full table or a dead agent, the move never ended.

| Option | Verdict |
|---|---|
| Move it, and stop it if that takes too long | A round remembers nothing, and the view has no date for a change of constraints or of a link's cost. |
| Date it by a marker rule | A full table refuses that too. |
| Move it, and stop it at its next review | On paper, about one move in twenty is hit by chance, and a breach can last 2.5 s. |
| **Stop it at every hop at once, as under a policy** | Chosen. |

**The cost:** a constraint that the path does not meet now loses packets for two rounds in the simulator, where it lost none. So does a cost that rises above `max_cost`.
Two tests asked for the old behaviour, and now ask for exactly the new.

## Pairs

One of a pair used to turn onto its partner's path, and that was the partner's signal to move. Now the one that is down moves its partner, and waits.
When only one of the two can have a path, asking whether the first lacks a port would have fixed the case, but not a full table. So both lay their rules, and the second waits 750 ms before it turns.
A seeded test then put both on one way in 18 of 126 worlds: each was ready in the same round, one on a rival route. So a round now gathers the turns of pairs, and drops the second's where they clash. After that none of 246 worlds failed.
A turn that a switch takes late can still put both on one way. The second is then stopped in the next round.

## Ends with no agent

A dead agent's links are down in the view, so no route reaches its bridge. I (a model) first meant to let the patching of gaps keep such links. That fails when the switches between two gaps are cut off, and serves no constrained service.
A repair with no route now keeps the path's ends, and searches between them through the path's own waypoints. Such a service cannot be parked with its island, so it is looked at again whenever any link changes.
