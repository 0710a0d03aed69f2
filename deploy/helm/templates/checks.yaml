{{- /* Nodes that leave every zone at once would take all three replicas of some shards with them. */}}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
{{- $labels := .metadata.labels | default dict }}
{{- $zone := get $labels "driftwood.io/zone" }}
{{- if and $zone (eq (get $labels "app.kubernetes.io/instance") $.Release.Name) }}
{{- if gt (int .spec.replicas) (ternary (int $.Values.nodesPerZone) 0 (has $zone $.Values.zones)) }}
{{- fail (printf "this would remove nodes of %s. Drain them, and then use `kubectl scale`, before you change the values" .metadata.name) }}
{{- end }}
{{- end }}
{{- end }}

{{- range list "cluster" "seeds" "listen" "advertise" "http" "zone" "host" "data" "anchors" "credentials" }}
{{- if hasKey $.Values.settings . }}{{ fail (printf "the chart sets `%s` itself, so take it out of `settings`" .) }}{{ end }}
{{- end }}

{{- /* Kubernetes accepts a longer name, and then makes no pods, since their revision's label would be too long. */}}
{{- range .Values.zones }}
{{- $name := printf "%s-%s" $.Release.Name . }}
{{- if gt (len $name) 52 }}{{ fail (printf "%s is over 52 characters, so give the release a shorter name" $name) }}{{ end }}
{{- end }}
