# The holiday peak on 450 machines

## The question

[A tenth of the size](holiday-tenth.md) served its peak, and refused a fifth of the requests when a zone was lost. [The simulation](holiday-capacity.md) says that a tenth flatters: the full size has ten times
the catalog writes per cached card, and its fullest host is further above the mean. The simulation has also missed the worst effect of each real run so far. Only the full size can answer these:

1. Do 450 four-core machines serve 600,000 requests/s over 80 million stored rows, with every reply right? Which rate meets the limits?
2. Where does the time go: in each phase, on the typical machine and on the last ones, and how far is that from the hardware's limit?
3. What does a zone's pause cost at the peak, when 33 shards fail over at once?

No smaller cluster has these tails. The plan is one run of 265 s on 450 servers, 48 generators and a coordinator.
