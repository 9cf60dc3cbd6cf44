# The report charged a fault with the losses of the next one

- **Found by:** a model tester, in a run with a pause and, 10 s later, a crash.
- **Symptom:** The crash's lost checkout was also in the pause's lost checkout-seconds.
- **Cause:** `FaultCost` counted the 20 s after each start, whatever began meanwhile. `FaultWindow` had a smaller form of the mistake: it missed a next fault that started in the first whole second after the undoing.
- **Fix:** Both periods end at the next fault. The objectives of a workload have their own windows, so no limit became easier.
- **Test:** `FaultCostTest.chargesALostCheckoutOnlyToTheLatestFault`, `FaultWindowTest`.
- **Cost:** A loss that a fault causes after the next one has started is charged to the later one. Faults that start in the same second share one period, and the failed requests of faults that overlap count for each, which the report marks "with other faults".
