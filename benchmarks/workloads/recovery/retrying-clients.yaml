# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size.yaml recovery/surge.yaml recovery/retrying-clients.yaml
name: retrying-clients
description: >
  Added to any scenario: clients repeat each failed read twice, 100 ms after the failure.
client: {timeout_ms: 5000, read_retries: 2, retry_after_ms: 100}
