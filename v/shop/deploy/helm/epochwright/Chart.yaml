apiVersion: v2
name: epochwright
description: Runs one Epochwright application, and its log, with an S3 store that you provide
type: application
version: 0.1.0
kubeVersion: ">=1.30.0-0"
