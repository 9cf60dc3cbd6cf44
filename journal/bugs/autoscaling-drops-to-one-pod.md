# Adding an autoscaler deletes all but one pod

- **Found by:** a model tester.
- **Symptom:** A `helm upgrade` that set `maxReplicas` left 1 of 12 pods for 15 s.
- **Cause:** The chart then omits `spec.replicas`, and the API server resets a removed count to 1.
- **Fix:** The chart refuses that upgrade until another manager owns the count, and names the `kubectl scale` command that achieves that. Helm can then omit the count without an effect, and no later revision has one.
- **Tried:** Rendering the live count with `lookup` kept the pods, and was undone. A model tester of that fix showed that every revision then owns the count, so `helm rollback` failed with a conflict, or reset it to 1.
  Rendering it for one upgrade only would defer the reset to the next. An autoscaler for every service would reset all counts once, at the upgrade to that chart.
- **Test:** `check_autoscaling_keeps_pods` in `deploy/check-chart`. The tester's script was changed to run the command that the refusal names; it still requires that no pod is deleted.
- **Cost:** One command, and one more pod until the autoscaler removes it.
- **Still open:** Client-side apply, which Helm 3 and the releases that it installed use, removes the count whoever owns it. `helm template` cannot make the check.
