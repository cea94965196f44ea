package dev.tollgate.spark.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    private final SparkConf conf = new SparkConf(false)
            .set("spark.tollgate.url", "http://localhost:7400")
            .set("spark.tollgate.driverSite", "fra")
            .set("spark.tollgate.site.fra.hosts", "*.fra.example.com")
            .set("spark.tollgate.site.fra.relay", "http://localhost:7410")
            .set("spark.tollgate.site.fra.scratch", "/scratch")
            .set("spark.tollgate.folder.people.path", "/lake/people")
            .set("spark.tollgate.folder.people.sites", "fra");

    @Test
    void readsListsAsPeopleTypeThem() {
        conf.set("spark.tollgate.folder.people.allowedSites", " fra , ams\r");
        assertThat(Settings.of(conf).folders().all().get(0).allowedSites()).isEqualTo(List.of("fra", "ams"));
    }

    @Test
    void aFolderWithCopiesNamesItsPrimary() {
        conf.set("spark.tollgate.folder.people.sites", "fra,sin");
        assertThatThrownBy(() -> Settings.of(conf)).hasMessageContaining("Set spark.tollgate.folder.people.primary");

        conf.set("spark.tollgate.folder.people.primary", "/mnt/sin/people");
        assertThat(Settings.of(conf).folders().all().get(0).primary()).isEqualTo("file:/mnt/sin/people/");
    }

    @ParameterizedTest
    @CsvSource({
        "spark.tollgate.folder.people.allowedsites, spark.tollgate.folder.people.allowedSites",
        "spark.tollgate.folders.people.allowedSites, spark.tollgate.folder.people.allowedSites",
        "spark.Tollgate.folder.people.allowedSites, spark.tollgate.folder.people.allowedSites",
        "spark.tollgate.max_usd, spark.tollgate.maxUsd",
        "spark.tollgatetenant, spark.tollgate.tenant",
        "spark.tollgate.site.fra.host, spark.tollgate.site.fra.hosts"
    })
    void anUnknownSettingIsAnErrorThatNamesTheNearest(String typed, String meant) {
        conf.set(typed, "1");
        assertThatThrownBy(() -> Settings.of(conf)).hasMessageContainingAll(typed, meant);
    }

    @Test
    void aRuleForAMisspeltFolderIsAnError() {
        conf.set("spark.tollgate.folder.peple.allowedSites", "fra");
        assertThatThrownBy(() -> Settings.of(conf)).hasMessageContaining("folder.peple.path is not set");
    }

    @Test
    void twoFoldersMayNotShareAPath() {
        conf.set("spark.tollgate.folder.all.path", "file:/lake/people/").set("spark.tollgate.folder.all.sites", "fra");
        assertThatThrownBy(() -> Settings.of(conf)).hasMessageContaining("have the same path");
    }

    @Test
    void blocksMayMoveToAnyHostOnlyIfNoFolderIsRestricted() {
        conf.set("spark.storage.decommission.enabled", "true");
        assertThat(Settings.of(conf).folders().all()).hasSize(1);
        conf.set("spark.tollgate.folder.people.allowedSites", "fra");
        assertThatThrownBy(() -> Settings.of(conf)).hasMessageContaining("spark.storage.decommission.enabled");
    }

    @ParameterizedTest
    @CsvSource({"spark.tollgate.maxUsd", "spark.tollgate.value"})
    void aSessionMayLowerALimitButNotRaiseIt(String key) {
        Terms unlimited = Settings.of(conf).terms();
        Terms limited = Settings.of(conf.set(key, "5")).terms();
        assertThat(limited.with(Map.of())).isEqualTo(unlimited.with(Map.of(key, "5")));
        assertThat(limited.with(Map.of(key, "4"))).isEqualTo(unlimited.with(Map.of(key, "4")));
        assertThatThrownBy(() -> limited.with(Map.of(key, "6"))).hasMessageContaining("may not raise");
    }

    @ParameterizedTest
    @CsvSource({"alice, alice:", "crm:alice, ''", "alice@EXAMPLE.COM, ''", "zoë, ''"})
    void aUserTakesNoOtherTenantsIds(String user, String prefix) {
        assertThat(new Caller(user, Settings.of(conf).terms()).idPrefix()).isEqualTo(prefix);
    }

    @Test
    void aSiteWithoutSparkNeedsOnlyItsRelay() {
        assertThatThrownBy(() -> Settings.of(conf).relay("ams")).hasMessageContaining("spark.tollgate.site.ams.relay");
        Settings settings = Settings.of(conf.set("spark.tollgate.site.ams.relay", "http://localhost:7411"));
        assertThat(settings.relay("ams")).isEqualTo("http://localhost:7411");
        assertThat(settings.sites()).containsOnlyKeys("fra");
    }

    @Test
    void aTaskMayNotHoldSeveralCores() {
        assertThatThrownBy(() -> Settings.of(conf.set("spark.task.cpus", "4")))
                .hasMessageContaining("one core for each task");
    }
}
