apiVersion: v2
name: driftwood
description: A Driftwood cluster, with a StatefulSet for each zone. docs/operating/kubernetes.md is its manual.
type: application
version: 0.3.0
appVersion: 0.3.0
