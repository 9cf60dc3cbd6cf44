# A tenth of the holiday peak on 45 machines

## The question

On one machine, [a paused zone](zone-faults-measured.md) failed 5 to 13% of the requests, and 2 to 12% after its return. That run cannot say how much of this belongs to the product.
Its 162 JVMs shared 24 cores, so their compilers never finished, and its network had neither delay nor a cost per packet. It stored almost no rows. The simulation has a network, but it
charges nothing for the default codec, and its replicas restart without reading any row. Only separate machines can answer these:

1. With 8 million stored rows and the default codec, do 45 four-core machines serve 60,000 requests/s within the latency limits? If not, what is the bottleneck?
2. What do a zone's pause and crash cost when the survivors have cores to spare, and what do they cost at the peak?
3. How long do loading and counting the rows take? The run at full size pays for that on ten times the machines.

A smaller cluster would not do: with three zones every service has at least three instances, so below a tenth most processes would be nearly idle, as on one machine.
The plan is one run of seven minutes on 45 servers, five generators and a coordinator.
