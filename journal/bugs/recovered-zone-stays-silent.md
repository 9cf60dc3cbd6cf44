# Holders of a recovered zone waited up to 1.1 s more for their leases

- **Found by:** the simulator (`default_lease_faults` 8063576), as a result that stayed suspended beyond the limit. It was listed as a known issue without a cause. A model traced it.
- **Symptom:** A healthy link got no lease for 1.2 s after the network had healed, and then had to stay on time for a link timeout before its entries resumed.
- **Cause:** A grantor treats every holder of an impaired zone as silent (R21), and only a frame from the holder ends its silence. One holder's fast answer cleared the zone, which also ended the pings. The other holders stayed silent until their next clock sample.
- **Fix:** When a zone's impairment ends, the grantor pings each of its silent holders. The answer ends the silence by the existing path, so an origin still registers the link first (R10).
- **Test:** `SlowZoneTest.fastAnswerOfOneHolderRestoresTheLeasesOfItsWholeZone`, with a mutant.
- **Cost:** One ping per holder and recovery. Its effect on a real zone's return was not measured.
