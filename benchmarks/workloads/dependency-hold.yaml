# Overlay: pulse bench dependency-overflow.yaml dependency-hold.yaml
name: dependency-hold
description: The same edges under a budget that holds all of them.
deployment: {result_mib_per_instance: 256, dependency_mib_per_instance: 2048}
