# Idle pods for `kubectl exec`. Commands must reach every node, and in a node's own pod they would take its memory.
# Backups have a pod of their own, since a volume ties a pod to one zone, and the other is needed most when a zone is down.
{{- range $role := empty .Values.backups.size | ternary (list "admin") (list "admin" "admin-backups") }}
{{- with $ }}
{{- $labels := include "driftwood.labels" (list . $role) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "driftwood.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 1
      containers:
        - name: {{ $role }}
          {{- include "driftwood.container" . | nindent 10 }}
          command: [sleep, infinity]
          env:
            - {name: DRIFTWOOD_SEEDS, value: "{{ .Values.cluster }}@{{ include "driftwood.seeds" . }}"}
            - {name: DRIFTWOOD_CREDENTIALS, value: /etc/driftwood/operator}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
          volumeMounts:
            - {name: credentials, mountPath: /etc/driftwood/operator, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if eq $role "admin-backups" }}
            - {name: backups, mountPath: /backups}
            {{- end }}
      volumes:
        - {name: credentials, secret: {secretName: {{ .Release.Name }}-operator, defaultMode: 288}}
        # It goes with the pod, so it is too small to be taken for a place for backups.
        - {name: tmp, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        {{- if eq $role "admin-backups" }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ .Release.Name }}-backups}}
        {{- end }}
{{- end }}
{{- end }}
{{- with .Values.backups.size }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $.Release.Name }}-backups
  labels: {{- include "driftwood.labels" (list $ "backups") | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
    argocd.argoproj.io/sync-options: Prune=false,Delete=false
spec:
  accessModes: [ReadWriteOnce]
  {{- with $.Values.backups.className | default $.Values.storage.className }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ quote . }}}
{{- end }}
