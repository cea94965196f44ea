package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What Tollgate's history says of some statements. A statement has an admission for each stage. */
final class Bill {
    final List<JsonNode> admissions = new ArrayList<>();
    final List<JsonNode> releases = new ArrayList<>();
    final List<JsonNode> claims = new ArrayList<>();

    /** What each stage used is in its release, or in a later report if the next stage replaced it. */
    final List<JsonNode> usage = new ArrayList<>();

    Bill(List<JsonNode> events, String label) {
        Set<String> ids = new HashSet<>();
        for (JsonNode event : events) {
            String type = event.get("type").asText();
            if (type.equals("admit")
                    && event.at("/query/labels/engine").isTextual()
                    && event.at("/query/labels/job").asText().startsWith(label)) {
                ids.add(event.get("id").asText());
                admissions.add(event);
            } else if (type.equals("release") && ids.contains(event.get("id").asText())) {
                releases.add(event);
            } else if (type.equals("claim") && ids.contains(event.get("id").asText())) {
                claims.add(event);
            }
            if (event.has("actual") && ids.contains(event.path("id").asText())) {
                usage.add(event.get("actual"));
            }
        }
    }

    double plannedUsd() {
        return admissions.stream()
                .mapToDouble(
                        admission -> admission.at("/decision/placement/usd").asDouble())
                .sum();
    }

    /** With what relays have claimed. */
    double usd() {
        return plannedUsd()
                + claims.stream()
                        .mapToDouble(claim -> claim.get("usd").asDouble())
                        .sum();
    }

    boolean isSettled() {
        return releases.size() >= admissions.size();
    }

    boolean isEachReleasedOnce() {
        return ids(admissions).equals(ids(releases));
    }

    Set<String> tenants() {
        return admissions.stream()
                .map(admission -> admission.at("/query/tenant").asText())
                .collect(Collectors.toSet());
    }

    List<String> causes() {
        return releases.stream().map(release -> release.get("cause").asText()).toList();
    }

    /** The most that any of the admissions holds of each resource. {@code kind} is millicores or kbps. */
    Map<String, Long> reserved(String kind) {
        Map<String, Long> most = new TreeMap<>();
        for (JsonNode admission : admissions) {
            admission
                    .at("/decision/placement/reserved/" + kind)
                    .properties()
                    .forEach(held -> most.merge(held.getKey(), held.getValue().asLong(), Math::max));
        }
        return most;
    }

    Map<String, Long> plannedBytes() {
        Map<String, Long> bytes = new TreeMap<>();
        for (JsonNode admission : admissions) {
            double seconds = admission.at("/query/duration_s").asDouble();
            admission
                    .at("/decision/placement/reserved/kbps")
                    .properties()
                    .forEach(held ->
                            bytes.merge(held.getKey(), (long) (held.getValue().asLong() * 125 * seconds), Long::sum));
        }
        return bytes;
    }

    Map<String, Long> measuredBytes() {
        Map<String, Long> bytes = new TreeMap<>();
        for (JsonNode actual : usage) {
            actual.path("link_bytes")
                    .properties()
                    .forEach(link -> bytes.merge(link.getKey(), link.getValue().asLong(), Long::sum));
        }
        return bytes;
    }

    /** The labels of the statements that reserved a link. */
    Set<String> labelsOnLinks() {
        return admissions.stream()
                .filter(admission ->
                        !admission.at("/decision/placement/reserved/kbps").isEmpty())
                .map(admission -> admission.at("/query/labels/job").asText())
                .collect(Collectors.toSet());
    }

    /** Whether some input was admitted twice, as after a fault, or after a relay refused to move more than was declared. */
    boolean repeatsAStage() {
        List<List<String>> read = admissions.stream()
                .map(admission -> admission.at("/query/inputs").findValuesAsText("name").stream()
                        .filter(name -> !name.startsWith("room#"))
                        .toList())
                .filter(names -> !names.isEmpty())
                .toList();
        return Set.copyOf(read).size() < read.size();
    }

    /** A line for each part of each placement. */
    List<String> placements() {
        List<String> lines = new ArrayList<>();
        for (JsonNode admission : admissions) {
            if (!lines.isEmpty()) {
                lines.add("and then:");
            }
            for (JsonNode part : admission.at("/decision/placement/parts")) {
                JsonNode input =
                        admission.at("/query/inputs").get(part.get("input").asInt());
                lines.add(String.format(
                        "%-16s %6.2f MB at %s%s%s",
                        input.get("name").asText().replaceFirst("#.*", ""),
                        input.get("gb").asDouble() * part.get("share").asDouble() * 1000,
                        part.get("site").asText(),
                        route(", read along ", part.get("route")),
                        route(", output along ", part.get("result_route"))));
            }
        }
        return lines;
    }

    private static String route(String words, JsonNode sites) {
        return sites.size() < 2
                ? ""
                : words + sites.toString().replaceAll("[\\[\\]\"]", "").replace(',', '>');
    }

    private static List<String> ids(List<JsonNode> events) {
        return events.stream().map(event -> event.get("id").asText()).sorted().toList();
    }
}
