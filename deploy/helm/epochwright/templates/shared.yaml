apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
{{- range compact (list "worker" "gateway" (ternary "" "public-gateway" (not (index .Values "public-gateways").oidcIssuer)) "coordinator" (ternary "" "runner" (not .Values.runners.replicas)) (ternary "log" "" (not .Values.log))) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "epochwright.metadata" (list $ .) | nindent 2 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "epochwright.selector" (list $ .) | nindent 6 }}
{{- end }}
