package io.mergepool.blobserver.s3;

import com.google.common.xml.XmlEscapers;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.raft.ObjectIndex;
import io.mergepool.protocol.blob.ListQuery;
import io.mergepool.protocol.blob.MetadataResponse;
import io.mergepool.protocol.blob.ObjectRecord;
import io.mergepool.store.ObjectKeys;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** The XML documents of the supported S3 operations. */
final class S3Xml {
    record DeleteRequest(List<String> keys, boolean isQuiet) {}

    private static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>";
    private static final String NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";

    private S3Xml() {}

    static String formatError(S3Error error) {
        return DECLARATION + "<Error>" + formatElement("Code", error.getCode())
                + formatElement("Message", error.getMessage()) + "</Error>";
    }

    static String formatListing(String bucket, ListQuery query, MetadataResponse page, boolean isUrlEncoded) {
        UnaryOperator<String> encoder = isUrlEncoded ? SignatureVerifier.URI_ESCAPER::escape : UnaryOperator.identity();
        boolean isTruncated = page.getIsTruncated() && page.getObjectsCount() > 0;
        StringBuilder xml = new StringBuilder(DECLARATION + "<ListBucketResult" + NAMESPACE + ">")
                .append(formatElement("Name", bucket))
                .append(formatElement("Prefix", encoder.apply(query.getPrefix())))
                .append(formatElement("KeyCount", page.getObjectsCount()))
                .append(formatElement("MaxKeys", query.getMaxKeyCount()))
                .append(formatElement("IsTruncated", isTruncated))
                .append(isUrlEncoded ? formatElement("EncodingType", "url") : "");
        if (isTruncated) {
            byte[] lastKey = page.getObjectsList().getLast().getKey().getBytes(StandardCharsets.UTF_8);
            xml.append(formatElement(
                    "NextContinuationToken", Base64.getUrlEncoder().encodeToString(lastKey)));
        }
        for (ObjectRecord object : page.getObjectsList()) {
            xml.append("<Contents>")
                    .append(formatElement("Key", encoder.apply(object.getKey())))
                    .append(formatElement("LastModified", Instant.ofEpochMilli(object.getModifiedEpochMillis())))
                    .append(formatElement(
                            "ETag", ObjectIndex.formatEtag(object.getBody().getId())))
                    .append(formatElement("Size", object.getBody().getSizeBytes()))
                    .append("</Contents>");
        }
        return xml.append("</ListBucketResult>").toString();
    }

    /** Returns the last key of the previous page. */
    static String parseContinuationToken(String token) {
        return new String(Base64.getUrlDecoder().decode(token), StandardCharsets.UTF_8);
    }

    static String formatDeleteResult(DeleteRequest request) {
        StringBuilder xml = new StringBuilder(DECLARATION + "<DeleteResult" + NAMESPACE + ">");
        if (!request.isQuiet()) {
            request.keys()
                    .forEach(key -> xml.append("<Deleted>")
                            .append(formatElement("Key", key))
                            .append("</Deleted>"));
        }
        return xml.append("</DeleteResult>").toString();
    }

    static DeleteRequest parseDeleteRequest(byte[] xml) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        List<String> keys = new ArrayList<>();
        boolean isQuiet = false;
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(xml));
            while (reader.hasNext()) {
                switch (reader.next() == XMLStreamConstants.START_ELEMENT ? reader.getLocalName() : "") {
                    case "Key" -> keys.add(reader.getElementText());
                    case "Quiet" ->
                        isQuiet = Boolean.parseBoolean(reader.getElementText().strip());
                    case "", "Delete", "Object" -> {}
                    default -> throw S3Error.createNotImplemented("DeleteObjects with " + reader.getLocalName());
                }
            }
        } catch (XMLStreamException error) {
            throw new S3Error(400, "MalformedXML", "Cannot parse the request: " + error.getMessage());
        }
        if (keys.isEmpty() || keys.size() > ObjectKeys.MAX_KEYS_PER_REQUEST) {
            throw new S3Error(
                    400,
                    "MalformedXML",
                    "Expected 1 to %d keys: keyCount=%d".formatted(ObjectKeys.MAX_KEYS_PER_REQUEST, keys.size()));
        }
        keys.forEach(S3Request::checkKey);
        return new DeleteRequest(keys, isQuiet);
    }

    private static String formatElement(String name, Object value) {
        return "<" + name + ">" + XmlEscapers.xmlContentEscaper().escape(value.toString()) + "</" + name + ">";
    }
}
