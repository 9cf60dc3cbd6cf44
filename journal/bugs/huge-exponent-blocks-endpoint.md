# A decimal with a huge exponent disabled an endpoint

- **Found by:** a model tester.
- **Symptom:** After five requests with `amount=1e99999999`, all valid requests got 503, because the record's `setScale` occupied the endpoint's decoding workers.
- **Cause:** Jackson bounds a number's text, but not its exponent.
- **Fix:** The strict reader refuses a scale above 1,000 in magnitude: in a field, a map key, a `Number`, and the JSON of a query parameter.
- **Test:** `StrictJsonTest.refusesNumberThatStandsForTooManyDigits`
- **Cost:** Such a request gets 400.
