# DNS answers with random subsets multiplied calls

**Found by** a model tester: when each answer had a random two of four instances, calls multiplied 80 times. Some name servers answer like that by default, with three or eight addresses.

**Cause.** Each answer replaced the members, so every second a caller closed links and dropped the responses that had come over them.

**Fix.** `DnsAnswerMerger` takes the answers for partial once five have each brought an omitted address back while omitting another. One sufficed at first, and a model tester showed that a blue-green rollback then kept the removed instances for 24 s. It then keeps an address until a random subset would have had it twelve times.

**Not chosen.** Keeping every omitted address for a fixed time would delay each removal for everyone, and no fixed time suits both two of four and three of forty. Keeping it while it is healthy would make a removal from DNS ineffective.

**Test.** `DnsAnswerMergerTest`. With real processes and a random two of six instances in each answer, 485 of 485 repeated reads hit.

**Cost.** With partial answers, a removed instance stays a member for 12 s times the ratio of all addresses to those of an answer. The first answers of a new caller still replace its links.
