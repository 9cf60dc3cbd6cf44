# Three healthy replicas elected no leader

- **Found by:** a model tester.
- **Symptom:** The replica with the longest log was two terms behind.
- **Cause:** MicroRaft adopts no term from a refused pre-vote.
- **Fix:** A replica without a leader adopts it.
- **Test:** `VotingTest.adoptsTheTermOfAPeerThatRefusesItsPreVote`
- **Cost:** None.
