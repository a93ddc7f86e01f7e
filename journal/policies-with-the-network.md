# Whatever gives the network gives its policies

**The problem.** A program that searched the links that `Client.Network` gave it went round the firewall for 9 pairs of 110. Nothing in the answer said that there were policies.

The kind is every way to get the links: the client, three exports, `cairnctl links --all`, the plain API, and a watch. The watch was the least obvious. It said only that the plan's hash had changed,
so a program that started with the right policies kept them for ever. It had the same fault for a switch's region and role, which decide where a policy applies. Both are differences now.

RFC 8345 has no place for policies. Refusing to export such a network would have broken its users, and leaving them out was the fault. So the export has members of a small module of our own, and only if there are policies.

## The plan's type

`Client.Plan` returned the internal plan, which Cairn's own tools need whole.

| Option | Verdict |
|---|---|
| Make the plan's package public | Not built. All of its editing and encoding would become a promise. |
| Return the plan's raw records, and have the tools decode them | Not built. The tools poll, and would lose the client's cache of the decoded plan. |
| A public type that carries the internal one in a box, which only this module can open | Built: `internal/sealed`. |

A test walks every type that can be reached from `client.Open`, and fails on an internal one.

## Misspelt fields

Connect's JSON codec drops unknown fields, so that an old server can take a new client's request. Here that gave a good answer to another question: `verison` got the newest version.
JSON is typed by people, so it is strict now. Binary requests stay lenient, because upgrades roll. So a new field whose neglect would give a wrong answer needs an echo in the reply, as `barrier` has.
