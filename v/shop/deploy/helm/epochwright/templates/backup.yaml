{{- $me := list . "backup" }}
{{- if .Values.backups.to }}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  replicas: 1
  # A new follower is ready after its first backup. Two may run at once, so a rollout leaves no gap.
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels:
      {{- include "epochwright.selector" $me | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "epochwright.selector" $me | nindent 8 }}
    spec:
      {{- include "epochwright.pod" $me | nindent 6 }}
      containers:
        - {{ include "epochwright.container" $me | nindent 10 | trim }}
          {{- include "epochwright.storeEnvironment" . | nindent 10 }}
          args:
            - backup
            - --follow
            - {{ print "--to=" .Values.backups.to | quote }}
            {{- with .Values.backups.keepFor }}
            - {{ print "--keep-for=" . | quote }}
            {{- end }}
            - {{ include "epochwright.log" . }}
            - {{ include "epochwright.store" . }}
            - "--metrics-listen={{ include "epochwright.anyAddress" . }}:7600"
          ports:
            - { name: http, containerPort: 7600 }
          {{- include "epochwright.probes" . | nindent 10 }}
{{- end }}
