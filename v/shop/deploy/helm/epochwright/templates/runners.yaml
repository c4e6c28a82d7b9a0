{{- $me := list . "runner" }}
{{- if .Values.runners.replicas }}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  replicas: {{ .Values.runners.replicas }}
  # A new runner is ready once the cluster runs its version. Until then only the old ones get work.
  strategy:
    rollingUpdate: { maxSurge: 100%, maxUnavailable: 0 }
  selector:
    matchLabels:
      {{- include "epochwright.selector" $me | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "epochwright.selector" $me | nindent 8 }}
    spec:
      {{- include "epochwright.pod" $me | nindent 6 }}
      {{- include "epochwright.spread" $me | nindent 6 }}
      terminationGracePeriodSeconds: {{ .Values.runners.terminationGracePeriodSeconds }}
      containers:
        - {{ include "epochwright.container" $me | nindent 10 | trim }}
          {{- with .Values.secrets.actions }}
          envFrom:
            - secretRef: { name: {{ . }} }
          {{- end }}
          args:
            - runner
            - --gateways={{ ternary "http" "https" .Values.insecure }}://{{ .Release.Name }}-gateway:7400
            {{- if not .Values.insecure }}
            - --token-file=/run/secrets/credentials/admin.token
            - --ca=/run/secrets/credentials/ca.pem
            {{- end }}
            - "--metrics-listen={{ include "epochwright.anyAddress" . }}:7600"
          ports:
            - { name: http, containerPort: 7600 }
          {{- include "epochwright.probes" . | nindent 10 }}
{{- end }}
