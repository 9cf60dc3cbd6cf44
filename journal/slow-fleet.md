# A tenth of the holiday peak on slow hosts

## The questions

One machine shows neither the cost of a packet nor hosts that are slower than their peers, and the simulation has missed each failure of a real run. The smallest cluster that has shown both is 45 four-core servers in three zones.

1. With a slow leader's judgment of zones repaired, do a few slow hosts still fail 5 to 9% of 36,000 requests/s?
2. Which links carry the 16 to 19 packets of a request, and what do the JVMs do for 1,500 µs?
3. What does a zone's pause cost at 60,000 requests/s, and which rate is the highest that the hosts serve?

## The question for 270 machines

The slow fleet now nearly meets its limits, but it has 20 leaders and three slow hosts. Three fifths of the size [failed 52% at 216,000 requests/s](holiday-full-size.md#three-fifths-of-the-size), and a fifth did not fail. Were the zone marks, the handovers and admission's
reaction to single hosts the whole cause? If not, what is next? The run repeats that ramp, then holds 240,000 requests/s, which is the brief's 400,000 at that size, and pauses a zone.
