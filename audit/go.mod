module github.com/tessellate/peersample/audit

go 1.26
