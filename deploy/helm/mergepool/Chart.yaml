apiVersion: v2
name: mergepool
description: A multi-tenant analytics store whose merges run in a shared, autoscaled pool
type: application
version: 0.5.0
kubeVersion: ">=1.28.0-0"
