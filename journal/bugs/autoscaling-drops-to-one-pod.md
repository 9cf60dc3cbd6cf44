# Adding an autoscaler deleted all but one pod

- **Found by:** a model tester.
- **Symptom:** A `helm upgrade` that set `maxReplicas` left 1 of 12 pods for 15 s.
- **Cause:** The chart then omitted `spec.replicas`, and the API server resets a removed count to 1.
- **Fix:** An autoscaled Deployment keeps its live count, through `lookup`.
- **Test:** `check_autoscaling_keeps_pods` in `deploy/check-chart`
- **Cost:** `helm template` cannot look the count up, so a tool that applies its output still resets it.
