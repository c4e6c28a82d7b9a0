{{- $me := list . "upgrade" }}
{{- /* A Job cannot be changed, so its name changes with everything in it. */}}
{{- $hash := print .Chart.Version (toJson .Values) | sha256sum | trunc 8 }}
# Hands the cluster to the workers of this image, once they have loaded and checked the state.
# It ends at once if the cluster already runs this image.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-upgrade-{{ $hash }}
  labels:
    {{- include "epochwright.selector" $me | nindent 4 }}
spec:
  backoffLimit: 2
  activeDeadlineSeconds: {{ .Values.upgrades.timeoutSeconds }}
  template:
    metadata:
      labels:
        {{- include "epochwright.selector" $me | nindent 8 }}
    spec:
      {{- include "epochwright.pod" $me | nindent 6 }}
      restartPolicy: Never
      containers:
        - {{ include "epochwright.container" $me | nindent 10 | trim }}
          {{- include "epochwright.storeEnvironment" . | nindent 10 }}
          args:
            - upgrade
            - {{ include "epochwright.log" . }}
            - {{ include "epochwright.store" . }}
            {{- if not .Values.workers.autoscaling.enabled }}
            - --workers={{ .Values.workers.replicas }}
            {{- end }}
