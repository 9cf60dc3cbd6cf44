apiVersion: v2
name: pulse-cache
description: A Pulse Cache store and the Java services that use it
version: 0.4.0
kubeVersion: ">=1.30.0-0"
