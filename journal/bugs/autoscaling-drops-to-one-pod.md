# Adding an autoscaler deletes all but one pod

- **Found by:** a model tester.
- **Symptom:** A `helm upgrade` that set `maxReplicas` left 1 of 12 pods for 15 s.
- **Cause:** The chart then omits `spec.replicas`, and the API server resets a removed count to 1.
- **Still open:** Rendering the live count with `lookup` kept the pods, and was undone. A model tester of that fix showed that every revision then owns the count, so `helm rollback` failed with a conflict, or reset it to 1. Rendering it for one upgrade only would defer the reset to the next, unless the autoscaler has written the count meanwhile.
- **Test:** `check_autoscaling_keeps_pods` in `deploy/check-chart` expects the failure.
