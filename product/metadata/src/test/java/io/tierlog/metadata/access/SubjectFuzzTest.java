package io.tierlog.metadata.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.simulatedio.Mutations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Mutates the certificate subjects that principals and ACL bindings have. */
class SubjectFuzzTest {
    private static final String SPECIAL_CHARACTERS = "\\\"#+,;=<> \n0f";
    private static final List<String> PRINCIPALS = List.of(
            "User:CN=billing,OU=Payments,O=Example,C=DE",
            "User:emailAddress=a@example.com, CN=\"Doe, Jane\" + UID=7",
            "User:CN=M\\C3\\BCller\\, J.,1.2.840.113549.1.9.1=#160d61406578616d706c652e636f6d,DC=example");

    @Test
    void parsesOrRefusesMutatedSubjects() {
        FuzzRunner.runDecoders(Map.of("subject", SubjectFuzzTest::parseMutatedSubject));
    }

    private static void parseMutatedSubject(RandomGenerator random) throws IOException {
        byte[] bytes = PRINCIPALS.get(random.nextInt(PRINCIPALS.size())).getBytes(StandardCharsets.UTF_8);
        for (int count = random.nextInt(3); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] =
                    (byte) SPECIAL_CHARACTERS.charAt(random.nextInt(SPECIAL_CHARACTERS.length()));
        }
        String principal =
                new String(random.nextBoolean() ? Mutations.mutateBytes(bytes, random) : bytes, StandardCharsets.UTF_8);
        AclEntry acl = new AclEntry(
                ResourceType.TOPIC,
                PatternType.LITERAL,
                "events",
                principal,
                "*",
                AclOperation.READ,
                AclPermissionType.DENY);
        assertThat(new SubjectIndex().listSpellings(Set.of(acl), principal)).containsExactly(principal);
        if (SubjectIndex.isUnknownSubject(principal)) {
            throw new IOException("No certificate has the subject of principal=" + principal);
        }
    }
}
