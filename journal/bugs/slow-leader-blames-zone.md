# A slow leader withheld its leases from a healthy zone

- **Found by:** runs on 45 machines with a few slow hosts; a model tester reproduced it on one.
- **Symptom:** A zone paused for 3 s, and the leader's own round trips meanwhile rose to 60 ms. The zone never got its leases again.
- **Cause:** Only a round trip below 50 ms ended an impairment, and that leader never had one. Callers judged zones and instances by the same class.
- **Fix:** `FailureDomain` reviews an impaired domain that answers, once a second, and probes its siblings meanwhile. The impairment stays only if every answer took 100 ms or more, a sibling answered in less, and at most half of the domains are suspect. A silent domain stays impaired.
- **Test:** `FailureDomainTest.impairmentEndsWhileThisProcessIsSlow`, `impairmentEndsIfNoProbedSiblingAnswers`, `slowZoneStaysImpairedWhileOthersAreTimely`.
- **Cost:** Up to 20 more probes a second for each impaired domain that answers. A zone whose round trips vary around 100 ms can now be marked repeatedly. Not measured on real machines.

## Options

| Option | Verdict |
|---|---|
| Raise the threshold of 50 ms | It moves the bug to slower hosts. |
| Subtract the fastest sibling's round trip | Wrong, by reasoning: a host whose network is slow still reaches its own processes in 1 ms, so that baseline stays 0 and the mark stays too. The test has this case. |
| End every mark after a fixed time | A zone that is really slow would get leases again, and delay writes, once per period. |
| **Review the conditions of the mark** | Chosen. |

My first version left a domain healthy after a review that a slow answer had ended. The other remote zone was then the only suspect, and was marked at once. That answer now also makes the domain suspect.

## Still open

The *start* of a mark needs one fast sibling, and a process on the judge's own host can be that sibling. A slow host may therefore still mark a healthy zone for about a second at a time. Whether that matters needs a run on slow hosts.

[A later change](healthy-zones-marked.md) compares the round trips with those of most siblings.
