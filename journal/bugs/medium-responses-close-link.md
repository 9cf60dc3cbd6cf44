# Responses below 32 KiB overflowed a link

- **Found by:** a model tester.
- **Symptom:** 6,000 responses of 30 kB closed the link, and unrelated writes got 504.
- **Cause:** Only responses of 32 KiB or more had flow control.
- **Fix:** With 12 MiB unsent, responses from 256 bytes wait too, within the same memory limit. So do the gets and scans of a store leader.
- **Test:** `ResponseDeliveryTest.keepsLinkOpenDuringBurstOfMediumResponses`, `LargeScanTest.mediumScanWaitsBeforeTheSendQueueOverflows`
- **Cost:** None.
