apiVersion: v2
name: tessaly-vault
description: The vault of a Tessaly Registry cluster, with one copy of the history in each zone
version: 0.1.0
kubeVersion: ">=1.30.0-0"
