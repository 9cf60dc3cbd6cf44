# `pulse bench` failed at the rows of `pulse.builds`

- **Found by:** the rerun of a tester's script.
- **Symptom:** After every run, reading the final state got 400.
- **Cause:** Instances began to register their build at their start, and the benchmark decoded every row as one of its workload.
- **Fix:** It skips the reserved tables.
- **Test:** Every test of `benchmarks/harness` that runs a cluster.
- **Cost:** None.
