# Overlay: pulse bench fault-campaign.yaml postgres-faults.yaml --store postgres
# The database crashes, and fails over to its synchronous standby and back. The last failover
# coincides with the pause of a writer.
name: postgres-faults
duration_s: 130
stored_rows: {counter: [COUNTERS]}
faults:
  - {at_s: 45, action: crash, duration_s: 3, target: {type: database}}
  - {at_s: 65, action: failover, duration_s: 5, target: {type: database}}
  - {at_s: 85, action: crash, duration_s: 0, target: {type: database}}
  - {at_s: 105, action: pause, duration_s: 4, target: {type: instance, service: counters}}
  - {at_s: 105, action: failover, duration_s: 5, target: {type: database}}
