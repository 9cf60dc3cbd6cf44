# One instance got twice the mean load

- **Found by:** a model tester.
- **Symptom:** With gateways in the zones a, a, b and c, and their callee in a, b, b and c, the instance in a got 2.0 times the mean. The documented bound is 1.5.
- **Cause:** A caller assumed that every zone makes the same share of the calls.
- **Fix:** It assumes the greater of that share and its zone's share of the gateways. The tester's script now measures 1.50.
- **Test:** `ZoneRoutingTest.zoneWithAnExtraGatewayKeepsOnlyTheKeysForWhichItHasInstances`.
- **Cost:** In such a layout, some keys cross zones even if the load balancer gives every zone the same share.

The share of the caller's own instances would be wrong for an inner service: its calls stay in their zone, so they follow the gateways. An inner instance does not know the zones of gateways that are found through Kubernetes or DNS, and still assumes equal shares then.
