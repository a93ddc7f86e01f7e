# What a round works on

## The problem

With 100,000 services on the reference network, a cut reached a new path in 7.8 s at p99, and the rules' own reports were 2.7 for each update offered. Laying 200,000 took 436 s.
Every round walked all switches, and any change of the plan all services. And whatever bounds the work must be a function of the version, or no f+1 controllers sign the same.

## What was chosen

| Part | Choice | Instead of |
|---|---|---|
| A cut | Services stay on the link's bypass. Each port that carries paths has one record, so a cut costs a look at its own paths and no search. | A repair for each service |
| No route | The path stays. A search outwards from the service's ends finds their island, and the service is parked until a link there returns. That is only a cache: a parked service would have had no work. | A drop, and a failed search in every round |
| Moves | 100 reviews a second in a storm, and all in 2.5 or 7.6 s after it. A storm is read from the times of the ports' statements, which the view has anyway. | One rate, which is either too much for a storm or too little for the 30 s after it |
| A long queue | Successive rounds start at one of nine places, and stop at a bound on their steps. A place is revisited after 360 ms, and gets no further until its rules are reported, so the switches set the pace. | The head of the queue, which repeats each step three or four times; or a place that the version picks, at which a service waits twice for a lucky visit |
| The plan | The tree's diff names the services and switches that changed. Paths are filed by port, since rewiring renumbers links. | Building the index again |
| Slow rounds | A controller takes the rarest tick among up to 128 rounds that it has missed. All periods are odd, so skipping starves no service. | Among four. Three controllers whose rounds took 10 to 30 ticks then went over 5 s without a common one (`TestSlowControllersDecideTheSameRounds`). |

The right-hand column is the old code or an idea, and the parts were not timed one by one.

Some work still grows with the network. A rewiring looks up every port that carries a path. A change of a policy, role or region reads again the services of the regions concerned. Reviews look up every route
once a period if any cost has changed, since nothing cheaper tells which routes a cheaper link improves.
