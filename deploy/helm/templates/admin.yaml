{{- $labels := include "driftwood.labels" (list . "admin") }}
# An idle pod for `kubectl exec`. Commands must reach every node, and in a node's own pod they would take its memory.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-admin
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
        - name: admin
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
      volumes:
        - {name: credentials, secret: {secretName: {{ .Release.Name }}-operator, defaultMode: 288}}
        - {name: tmp, emptyDir: {}}
