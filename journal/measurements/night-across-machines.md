# The night across machines, with budgets for peers

## The questions

On 600 nodes, release 0.3.2 committed 180,000 of 205,200 a second, and three machines collapsed. Nodes now
have a budget for each peer, copysets are spread over hosts, and sessions are flat frames.

1. Does the full night now hold on 600 nodes, and if not, what gives way first? One machine cannot show
   it: the limit was each machine's packets, and the number of peers.
2. What does a commit cost there, against 60 nodes on like machines? The small run also rehearses the scripts.
