# Deployments without a store shared requests

- **Found by:** a model that read the documents, and a model tester.
- **Symptom:** Production acknowledged 10 of 10 writes that an outdated record had sent to staging.
- **Cause:** Without a store, a deployment had no identity but its name.
- **Fix:** Such a process refuses to start without `PULSE_DEPLOYMENT_ID` if its file names any instance by a host name or by discovery. The id travels in the field of the state directory's id, which the previous release already compares. Checking the caller's address against the callee's own DNS was rejected: unready pods are not listed, and addresses are translated.
- **Follow-up:** A model tester of the fix found that a deployment which lists IP addresses needs no id, and still accepted the calls. A caller that requires an id now refuses a callee of cluster version 3 without one.
- **Test:** `DeploymentTest.callsNoInstanceWithoutAnIdIfItsOwnDeploymentRequiresOne`, `ForegroundProcessTest.requiresAndComparesADeploymentIdIfItHasNoStoreAndUsesNames`. The tester's script needed the variable.
- **Cost:** An upgrade step for those clusters.
