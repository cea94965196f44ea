package dev.tollgate.relay;

import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import java.util.Collections;
import java.util.List;

/** A file can be replaced, and its copies can differ. So a reader that names no version is kept to one, or its ranges could come from two. */
record PinnedRead(PermittedRead read, PinnedVersions.File file) {
    Future<Content> open(List<Permit.Route> routes) {
        HttpServerRequest request = read.request();
        if (routes.stream().map(Permit.Route::origin).distinct().count() == 1) {
            return read.open(routes, Read::ofOneCopy).map(this::kept);
        }
        if (Read.namesAVersion(request::getHeader)) {
            return read.open(routes, asked -> asked).map(this::keptAcrossCopies);
        }
        String main = Collections.max(routes, Permit.Route.BY_SHARE).origin();
        List<Permit.Route> toMain =
                routes.stream().filter(route -> route.origin().equals(main)).toList();
        if (request.headers().contains("If-Unmodified-Since")) {
            return read.open(toMain, asked -> asked).map(this::kept); // An If-Match would take that condition's place.
        }
        String pinned = file.etag();
        if (pinned != null) {
            return read.open(routes, asked -> asked.matching(pinned));
        }
        return read.open(toMain, Read::ofItsVersion).compose(head -> {
            head.body().close();
            String etag = head.isData() ? head.headers().get("ETag") : null;
            if (etag == null) {
                // It tells why not, which the answer to a HEAD does not.
                return read.open(toMain, asked -> asked).map(this::kept);
            }
            ReadRefusal refusal = file.keep(etag);
            if (refusal == null) {
                file.remember(etag);
            } else if (Read.isBlindRange(request::getHeader)) {
                throw refusal;
            }
            return read.open(routes, asked -> asked.matching(etag));
        });
    }

    /** The main copy may lack the version that was named, so later ranges must ask for it by its ETag. */
    private Content keptAcrossCopies(Content content) {
        String etag = content.isData() ? content.headers().get("ETag") : null;
        if (etag != null && file.keep(etag) == null) {
            file.remember(etag);
        }
        return content;
    }

    /** Any read pins the first version. A whole file is of one, and a HEAD tells a reader what to name, so only a range that names none is refused. */
    private Content kept(Content content) {
        String etag = content.isData() ? content.headers().get("ETag") : null;
        ReadRefusal refusal = etag == null ? null : file.keep(etag);
        if (refusal != null && Read.isBlindRange(read.request()::getHeader)) {
            content.body().close();
            throw refusal;
        }
        return content;
    }
}
