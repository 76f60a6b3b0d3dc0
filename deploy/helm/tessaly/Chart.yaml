apiVersion: v2
name: tessaly
description: The stores, gateways and agents of a Tessaly Registry cluster
version: 0.1.0
kubeVersion: ">=1.30.0-0"
