{{- $public := index .Values "public-gateways" }}
{{- range $role := compact (list "gateway" (ternary "" "public-gateway" (not (or $public.oidcIssuer $public.oidcAudience)))) }}
{{- $me := list $ $role }}{{ $own := index $.Values (print $role "s") }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  type: {{ $own.serviceType }}
  selector:
    {{- include "epochwright.selector" $me | nindent 4 }}
  ports:
    - { name: http, port: 7400 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  replicas: {{ $own.replicas }}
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
      {{- include "epochwright.spread" $me | nindent 6 }}
      containers:
        - {{ include "epochwright.container" $me | nindent 10 | trim }}
          {{- if $own.browse }}
          {{- include "epochwright.storeEnvironment" $ | nindent 10 }}
          {{- end }}
          args:
            - gateway
            {{- if $own.browse }}
            - {{ include "epochwright.store" $ }}
            {{- end }}
            - "--listen={{ include "epochwright.anyAddress" $ }}:7400"
            - {{ include "epochwright.log" $ }}
            {{- if eq $role "public-gateway" }}
            - {{ print "--oidc-issuer=" (required "set public-gateways.oidcIssuer too" $own.oidcIssuer) | quote }}
            - {{ print "--oidc-audience=" (required "set public-gateways.oidcAudience too" $own.oidcAudience) | quote }}
            - {{ print "--oidc-roles-claim=" $own.oidcRolesClaim | quote }}
            - "--user-rate={{ int64 $own.userRate }}"
            - "--user-watches={{ int64 $own.userWatches }}"
            {{- range $own.allowOrigins }}
            - {{ print "--allow-origins=" . | quote }}
            {{- end }}
            {{- range $own.trustedProxies }}
            - {{ print "--trusted-proxies=" . | quote }}
            {{- end }}
            {{- end }}
          ports:
            - { name: http, containerPort: 7400 }
          {{- include "epochwright.probes" $ | nindent 10 }}
          # Keep serving until the Service has stopped sending new connections here.
          lifecycle:
            preStop:
              sleep: { seconds: 5 }
{{- end }}
