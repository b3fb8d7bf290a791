package io.tierlog.metadata.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.RequestException;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubjectSpellingTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "UID=1+CN=truck-1,O=Dovetail|CN=truck-1+UID=1,O=Dovetail",
                "serialNumber=A17+CN=truck-2,O=Dovetail|CN=truck-2+2.5.4.5=A17,O=Dovetail",
                "CN=truck-3,telephoneNumber=555,jurisdictionC=DE|CN=truck-3,2.5.4.20=555,1.3.6.1.4.1.311.60.2.1.3=DE"
            })
    void matchesTheSubjectAsOpenSslPrintsIt(String printedSubject, String certificateSubject) {
        AclEntry deny = createDeny(printedSubject);
        AclValidation.validateBinding(deny);

        assertThat(new SubjectIndex().listSpellings(Set.of(deny), "User:" + certificateSubject))
                .containsExactly(deny.principal());
    }

    @Test
    void refusesASubjectWithAnUnknownAttributeName() {
        assertThatThrownBy(() -> AclValidation.validateBinding(createDeny("CN=truck-4,houseIdentifier=7")))
                .isInstanceOf(RequestException.class)
                .hasMessageContaining("RFC2253,oid");
    }

    private static AclEntry createDeny(String subject) {
        return new AclEntry(
                ResourceType.TOPIC,
                PatternType.LITERAL,
                "*",
                "User:" + subject,
                "*",
                AclOperation.ALL,
                AclPermissionType.DENY);
    }
}
