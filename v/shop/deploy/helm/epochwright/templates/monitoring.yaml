{{- if .Values.monitoring.prometheus }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: epochwright
      app.kubernetes.io/instance: {{ .Release.Name }}
  podMetricsEndpoints:
    - port: http
      interval: 10s
      relabelings:
        - { targetLabel: cluster, replacement: {{ .Release.Name }} }
      {{- if not .Values.insecure }}
      scheme: https
      authorization:
        credentials: { name: {{ .Values.secrets.credentials }}, key: admin.token }
      tlsConfig:
        # The certificate cannot list the pods' addresses, but it always has this name.
        serverName: localhost
        ca:
          secret: { name: {{ .Values.secrets.credentials }}, key: ca.pem }
      {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "files/alerts.yaml" | replace "cluster!=\"\"" (printf "cluster=%q" .Release.Name) | nindent 2 }}
    - name: epochwright-kubernetes
      rules:
        - alert: EpochwrightNoCoordinator
          expr: kube_statefulset_status_replicas_ready{namespace="{{ .Release.Namespace }}",statefulset="{{ .Release.Name }}-coordinator"} == 0
          for: 1m
          labels: { severity: critical }
          annotations:
            summary: No coordinator is running, so the next failure of a worker would stop all commits.
        {{- if .Values.backups.to }}
        - alert: EpochwrightNoBackup
          expr: absent(epochwright_backup_finished_total{cluster="{{ .Release.Name }}"} > 0)
          for: 2m
          labels: { severity: critical }
          annotations:
            summary: The backup pod is not running, or has not finished a backup yet.
        {{- end }}
        {{- if .Values.runners.replicas }}
        - alert: EpochwrightNoRunner
          expr: kube_deployment_status_replicas_available{namespace="{{ .Release.Namespace }}",deployment="{{ .Release.Name }}-runner"} == 0
          for: 2m
          labels: { severity: critical }
          annotations:
            summary: No runner is ready, so no action runs. A runner's log says why it is not.
        {{- end }}
{{- end }}
{{- if .Values.monitoring.grafana }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels:
    grafana_dashboard: "1"
data:
  epochwright.json: {{ .Files.Get "files/dashboard.json" | quote }}
{{- end }}
