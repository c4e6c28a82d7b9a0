{{/* Each of these takes a list of the chart's root and a role: worker, gateway, public-gateway, runner, coordinator, log, backup or upgrade. */}}

{{- define "epochwright.selector" -}}
app.kubernetes.io/name: epochwright
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "epochwright.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
labels:
  {{- include "epochwright.selector" . | nindent 2 }}
{{- end }}

{{/* Everything in a pod's specification but its container. */}}
{{- define "epochwright.pod" -}}
{{- $root := first . }}{{ $role := index $root.Values (print (last .) "s") -}}
serviceAccountName: {{ $root.Release.Name }}
automountServiceAccountToken: false
# Otherwise a Service's name would become variables that look like the runtime's own.
enableServiceLinks: false
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $role.nodeSelector }}
tolerations: {{ toJson $role.tolerations }}
affinity: {{ toJson $role.affinity }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  seccompProfile: { type: RuntimeDefault }
volumes:
  - name: scratch
    emptyDir: {}
  {{- if eq (last .) "log" }}
  # It outlasts a container, and holds a replica's proof that it has only crashed.
  - name: memory
    emptyDir: { medium: Memory, sizeLimit: 1Mi }
  {{- end }}
  {{- if not $root.Values.insecure }}
  - name: credentials
    secret:
      secretName: {{ required "set secrets.credentials, or insecure=true" $root.Values.secrets.credentials }}
      defaultMode: 0440
  {{- end }}
  {{- with $root.Values.secrets.files }}
  - name: files
    secret:
      secretName: {{ . }}
      defaultMode: 0440
  {{- end }}
{{- end }}

{{/* What the containers of all roles share. It ends inside `env`, so a role can add variables. */}}
{{- define "epochwright.container" -}}
{{- $values := (first .).Values -}}
name: {{ last . }}
image: {{ required "set image to your application's image" $values.image | quote }}
resources: {{ toJson (index $values (print (last .) "s")).resources }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
volumeMounts:
  - { name: scratch, mountPath: /tmp }
  {{- if eq (last .) "log" }}
  - { name: data, mountPath: /data }
  - { name: memory, mountPath: /dev/shm }
  {{- end }}
  {{- if not $values.insecure }}
  - { name: credentials, mountPath: /run/secrets/credentials, readOnly: true }
  {{- end }}
  {{- if $values.secrets.files }}
  - { name: files, mountPath: /run/secrets/files, readOnly: true }
  {{- end }}
env:
  - { name: EPOCHWRIGHT_LOG_JSON, value: "true" }
  {{- if $values.insecure }}
  - { name: EPOCHWRIGHT_INSECURE, value: "1" }
  {{- else }}
  - { name: EPOCHWRIGHT_CREDENTIALS, value: /run/secrets/credentials }
  {{- end }}
  {{- range $name, $value := $values.environment }}
  - { name: {{ $name }}, value: {{ $value | toString | quote }} }
  {{- end }}
{{- end }}

{{/* Prefers to put a role's pods in different zones, and on different machines. A rollout's new pods
are spread by themselves, since the old ones will go. */}}
{{- define "epochwright.spread" -}}
topologySpreadConstraints:
  {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - maxSkew: 1
    topologyKey: {{ . }}
    whenUnsatisfiable: ScheduleAnyway
    matchLabelKeys: [pod-template-hash]
    labelSelector:
      matchLabels:
        {{- include "epochwright.selector" $ | nindent 8 }}
  {{- end }}
{{- end }}

{{/* These take only the chart's root. */}}

{{- define "epochwright.anyAddress" -}}
{{ ternary "[::]" "0.0.0.0" .Values.ipv6 }}
{{- end }}

{{- define "epochwright.logReplicas" -}}
{{ printf "%s-log-0.%[1]s-log:7200,%[1]s-log-1.%[1]s-log:7200,%[1]s-log-2.%[1]s-log:7200" .Release.Name }}
{{- end }}

{{- define "epochwright.log" -}}
{{ print "--log=" (.Values.log | default (print "embedded://" (include "epochwright.logReplicas" .))) | quote }}
{{- end }}

{{- define "epochwright.store" -}}
{{ print "--store=" (required "set store to an s3:// address" .Values.store) | quote }}
{{- end }}

{{- define "epochwright.storeEnvironment" -}}
{{- with .Values.secrets.environment -}}
envFrom:
  - secretRef: { name: {{ . }} }
{{- end }}
{{- end }}

{{/* Readiness must never restart a node: it fails whenever the log or the store is down. */}}
{{- define "epochwright.probes" -}}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure -}}
livenessProbe:
  httpGet: { path: /healthz, port: http, scheme: {{ $scheme }} }
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: { path: /readyz, port: http, scheme: {{ $scheme }} }
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 5
{{- end }}
