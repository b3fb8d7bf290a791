package io.tierlog.metadata.access;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** Finds the principals of ACL bindings that spell the same certificate subject, with one scan for each version of the ACLs. Thread-safe. */
final class SubjectIndex {
    /** The names that OpenSSL prints for attributes that RFC 2253 gives no name. */
    private static final Map<String, String> OIDS_BY_KEYWORD = Map.ofEntries(
            Map.entry("EMAILADDRESS", "1.2.840.113549.1.9.1"),
            Map.entry("UNSTRUCTUREDNAME", "1.2.840.113549.1.9.2"),
            Map.entry("SN", "2.5.4.4"),
            Map.entry("SERIALNUMBER", "2.5.4.5"),
            Map.entry("TITLE", "2.5.4.12"),
            Map.entry("DESCRIPTION", "2.5.4.13"),
            Map.entry("BUSINESSCATEGORY", "2.5.4.15"),
            Map.entry("POSTALCODE", "2.5.4.17"),
            Map.entry("POSTOFFICEBOX", "2.5.4.18"),
            Map.entry("TELEPHONENUMBER", "2.5.4.20"),
            Map.entry("X500UNIQUEIDENTIFIER", "2.5.4.45"),
            Map.entry("ROLE", "2.5.4.72"),
            Map.entry("JURISDICTIONL", "1.3.6.1.4.1.311.60.2.1.1"),
            Map.entry("JURISDICTIONST", "1.3.6.1.4.1.311.60.2.1.2"),
            Map.entry("JURISDICTIONC", "1.3.6.1.4.1.311.60.2.1.3"),
            Map.entry("NAME", "2.5.4.41"),
            Map.entry("GN", "2.5.4.42"),
            Map.entry("INITIALS", "2.5.4.43"),
            Map.entry("GENERATIONQUALIFIER", "2.5.4.44"),
            Map.entry("DNQUALIFIER", "2.5.4.46"),
            Map.entry("PSEUDONYM", "2.5.4.65"),
            Map.entry("ORGANIZATIONIDENTIFIER", "2.5.4.97"));

    private static final Pattern ATTRIBUTE_LIST = Pattern.compile("=[^=]*[,+][^=,+]*=");

    private Set<AclEntry> indexedAcls = Set.of();
    private Map<String, String> subjectsByPrincipal = Map.of();
    private Map<String, List<String>> principalsBySubject = Map.of();

    /** Returns the principals whose bindings apply to {@code principal}, apart from the wildcard. */
    List<String> listSpellings(Set<AclEntry> acls, String principal) {
        return principal.contains("=")
                ? getIndex(acls).getOrDefault(normalizeSubject(principal), List.of())
                : List.of(principal);
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private synchronized Map<String, List<String>> getIndex(Set<AclEntry> acls) {
        if (acls != indexedAcls) {
            Map<String, String> subjects = new HashMap<>();
            for (AclEntry acl : acls) {
                if (acl.principal().contains("=")) {
                    subjects.computeIfAbsent(
                            acl.principal(),
                            principal -> Objects.requireNonNullElseGet(
                                    subjectsByPrincipal.get(principal), () -> normalizeSubject(principal)));
                }
            }
            indexedAcls = acls;
            subjectsByPrincipal = subjects;
            principalsBySubject = subjects.entrySet().stream()
                    .collect(Collectors.groupingBy(
                            Map.Entry::getValue, Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
        }
        return principalsBySubject;
    }

    /** Returns whether {@code principal} lists several attributes, but no certificate's subject can match it. */
    static boolean isUnknownSubject(String principal) {
        return ATTRIBUTE_LIST.matcher(principal).find() && parseSubject(principal) == null;
    }

    private static String normalizeSubject(String principal) {
        return Objects.requireNonNullElse(parseSubject(principal), principal);
    }

    /** The form of RFC 1779 has every value as text, whichever string type the certificate uses. LdapName sorts the values of an RDN. */
    private static @Nullable String parseSubject(String principal) {
        try {
            String subject = new X500Principal(
                            principal.replaceFirst("^" + AccessPolicy.PRINCIPAL_PREFIX, ""), OIDS_BY_KEYWORD)
                    .getName(X500Principal.RFC1779);
            return new LdapName(new LdapName(subject).getRdns()).toString();
        } catch (IllegalArgumentException | InvalidNameException _) {
            return null;
        }
    }
}
