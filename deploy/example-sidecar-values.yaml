# Adds the Node.js service catalog of examples/sidecar to example-values.yaml.
services:
  catalog:
    entry: true
    maxReplicas: 9
    sidecar:
      application_port: 3000
      proxy_port: 3100
      cacheable: [/prices/*]
      ignored_headers: [User-Agent]
    application:
      # Any image with Node.js, and the files of examples/sidecar in its working directory.
      image: registry.example/catalog:1
      command: [node, catalog.mjs]
      env:
        - {name: PORT, value: "3000"}
        - {name: SIDECAR_URL, value: "http://127.0.0.1:3100"}
        - {name: VERSION, value: "1"}
      resources:
        requests: {cpu: 500m, memory: 256Mi}
        limits: {memory: 256Mi}
