{{/* Takes the chart's context and a component. */}}
{{- define "driftwood.labels" -}}
app.kubernetes.io/name: driftwood
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What follows a pod's name in its node's address. */}}
{{- define "driftwood.suffix" -}}
.{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7400
{{- end }}

{{- define "driftwood.seeds" -}}
{{- range $i, $zone := .Values.zones }}
{{- if lt $i 5 }}{{ if $i }},{{ end }}{{ $.Release.Name }}-{{ $zone }}-0{{ include "driftwood.suffix" $ }}{{ end }}
{{- end }}
{{- end }}

{{- define "driftwood.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
tolerations: {{ toJson .Values.tolerations }}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
{{- range . }}
  - name: {{ quote . }}
{{- end }}
{{- end }}
{{- end }}

{{- define "driftwood.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
