# The driver knows which first rules are missing

## The problem

A first rule takes the packets of any narrower service whose own rule is missing. The controllers sent drops for those along with a wider rule. A model tester got past that in four ways, and thousands of packets missed their firewall: at a full table, by the queue's removal of repeats, and twice by a copy of the table that was older than a restart or a replug.

## What was tried

| Option | Result |
|---|---|
| A refused decision turns the wider rules into drops | Kept. It closed only the first way. |
| Remember the refused rules, and change later decisions' wider rules into drops | Built, and replaced. It knew nothing of rules that were lost. |
| Keep repeats in a decision that opens a first rule | Kept. |
| Add every first rule as a drop, and open it by a later decision | Dropped on paper: that decision can be as stale. |
| Remember each first rule that is missing, by its port's name, and add its drop to a decision that sets a wider one | Chosen. It covers all four, and rests on the bridge's own word. |

## What it costs

The driver never hears that a service was removed while its rule was missing. For 3 s after it was last asked for, or a minute after it was lost, it may get a needless drop, which the controllers then remove. At a full table the wider service stays down for that long.

The minute has since given way to a [ledger](ledger.md). Only a rule that the bridge has refused is still awaited for 3 s.
